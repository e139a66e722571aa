# An uncompared copy with the longest log founded the store

**How it showed.** A joiner had copied the leader's bad erasure, the leader had compacted that away, and the power failed before
the comparison. The joiner had one entry more than the others, so it founded the store, and a confirmed key was gone. A review of
[the earlier fix](compaction-hides-a-bad-copy.md) found it by reading, and the script then showed it.

**Cause.** Copies were compared only between running etcds. To pass over every uncompared copy is no answer: beside one old disk it
may have the only record of a confirmed write.

**Fix.** Waiting members compare their databases. Each asks the others for a hash of their keys at its own newest revision, or at
theirs if that is earlier. An uncompared copy that differs from any sound one is damaged, and so is any copy that differs from a
majority. Only disks of the same founding are compared, since a founder that was left alone may have made other revisions.

If no other disk shared a revision from the erasure on, the copy still founded the store. [It now waits](bad-copy-founds-with-no-witness.md).

**Test.** The script of this name, `MemberRules.OneDiskContradicts…`, `MemberRules.OnlyASoundDisk…` and `ReplayTest.DatabasesAgree…`.

**Cost.** A waiting member hashes its keys once more. Reports have a new field, and a member that lacks it contradicts nobody.
