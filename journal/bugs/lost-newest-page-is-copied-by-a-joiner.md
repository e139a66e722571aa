# A lost write of the leader's newest page spread to every member

**How it showed.** The store was idle, so no later write showed a gap. A rolling restart left the guest's last write on no disk.
A review of the earlier fix found it.

**Cause.** A member's check did not ask how far its file should reach, and copies were compared only up to the earlier of their
revisions.

**Fix.** The file must reach the revision that its etcd has given. A copy that has applied all that another has committed must
be at that one's revision.

**Test.** The script of this name.

**Cost.** One more call for each check, and three or four for each comparison.
