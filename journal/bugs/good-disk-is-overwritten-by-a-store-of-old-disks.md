# A good disk was overwritten by a store of old disks

**How it showed.** It was listed among the limits. Once a store that was founded from old disks had passed a good disk's term and index, that disk's member joined it and deleted its own copy.

**Cause.** Only positions were compared. A store of old disks uses the same terms and indexes again, and its history is compacted within a minute.

**Fix.** The cluster's record lists its timelines under random ids, which is how hosts show a rollback. Before it joins, a member now asks the same of its own copy, and keeps that as `diverged-…` unless the store has passed through it.
A list of foundings, handed from member to member, would have had gaps wherever one of an earlier release took part.

**Cost.** One read for each join. A member that was away for a restore, or for over 256 timelines, also keeps its copy, until an operator deletes that.

**Test.** `test_a_good_disk_is_kept_however_far…`, in `tests/incidents/test_store_with_the_wrong_disks.py`.
