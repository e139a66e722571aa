# A store that was abandoned outranks its successor

This is still open. A loss is accepted on one old disk, and then again on another. If a disk of the first store is mounted
later, and the power fails, it may found the store without the writes of the second.

Neither founding can ask the other's disks, so nothing orders their terms.

Each such founding now skips a random number of ranges. So the good copies are kept as `diverged-…`, where they could be deleted
before. `MemberRules.TwoStoresThatEachAcceptedALossCanTellTheirCopiesApart` shows that. Letting a majority in one range outvote a
disk in another would lose writes when a member that lagged through an accepted loss meets one old disk. A clock would order the
two, but members may boot in 1970.

The reproduction of this name shows it, and is expected to fail.
