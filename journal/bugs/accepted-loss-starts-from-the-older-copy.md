# An accepted loss started from a disk's older copy, and deleted the newer

**How it showed.** A disk had two copies, since its member was joining, and the log of the new one had a bad bit. Once the loss was accepted,
the member was chosen for its new copy, deleted that, and founded the store from the old. A review of the fixes for accepted losses found
it by reading, and a test on copies that a real etcd had left then showed it.

**Cause.** Any damage to the new copy had it deleted, even damage that a founder may go on from.

**Fix.** A new copy whose database has no known fault stays the better one. If its log is cut so early that the old copy founds the store, it
is kept as `diverged-TERM-INDEX`, since its database may have more.

**Test.** `DiskTest.AnAcceptedLossStartsFromTheNewerCopy…` and `DiskTest.AFounderDeletesNoCopy…`.
