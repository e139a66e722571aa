# A member that had been paused copied a bad erasure

**How it showed.** A member was paused for so long that the leader sent it its database, in which an erasure had gone bad. The member
said from then on that a confirmed key was absent. It was found while fixing [a like case](longest-log-has-a-bad-copy.md).

**Cause.** Only a member that joined compared its copy.

**Fix.** A member that serves notices when etcd has switched to another file, marks its copy as uncompared, and compares it. If the
power fails before the mark is made, the other disks outvote it.

**What was left.** It [answered clients until the comparison ended](lagging-member-answers-from-a-bad-copy.md).

**Test.** The script of this name.

**Cost.** One listing of all keys after each snapshot or defragmentation.
