# A store that was abandoned outranked its successor

A review of the store's fixes found it. A loss was accepted on one old disk, and then again on another. When a disk of the first
store was mounted later, and the power failed, it could found the store without the writes of the second. The same happened if the
disks that had seemed lost turned up, and were used in place of the first store.

Neither founding can ask the other's disks, so nothing orders their terms. A clock would, but members may boot in 1970.

Each accepted loss already had a range of terms to itself, which we now call a branch. A majority of the disks cannot all be old, so
the branch that they are on is the one in use, and a disk of a higher one counts as empty. Its member sets that copy aside as
`diverged-…` before it joins, and forgets its term.

That alone would lose writes when a member that lagged through an accepted loss meets one old disk. So a member that has stored the
founder's term counts for the new branch. And the founder records the terms of the disks that it saw, in the file `replaced-terms`,
which joiners copy. Such disks outvote it only if one of them has taken part in a later founding.
[Two](unfinished-founding-lets-an-abandoned-store-win.md) [later](abandoned-store-outranks-one-that-never-stopped.md) fixes narrowed this.

The script shows it. So do `AcceptedLossTest.ADiskOfTheStoreThatWasAbandonedLosesNoWriteOfTheOneInUse`, and
`MemberRules.ADiskOfAnAbandonedStoreCountsAsEmpty` with the test after it.

Cost: one more file, and one more call when a member joins. If a loss was accepted on a disk from an earlier founding, and a majority
of the lost disks are then mounted again, the store now starts from those, and keeps the other as `diverged-…`.
