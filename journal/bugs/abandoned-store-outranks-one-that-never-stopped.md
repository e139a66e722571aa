# An abandoned disk outranked a store that had never stopped

**How it showed.** Two members hung, and the loss was accepted on the third. The two went on serving, and the third joined them
with an empty disk. When it came up on the abandoned disk after a power cut, it founded the store without the later writes. A
tester of the store's fixes found it.

**Cause.** Disks counted as replaced until they took part in a later founding, and a store that keeps its quorum has none.

**Fix.** That exception exists for a member that lags through the accepted loss. So terms are recorded as replaced only if the
founder sees a disk that may not store its term. Otherwise the majority of the disks decides.

**Test.** The script of this name, and `MemberRules.DisksThatAnAcceptedLossNeverSawOutvoteIt`.

**Cost.** If a majority of the lost disks are mounted again, the store starts from them, and keeps the other copy as
`diverged-…`. With five members, a loss that is accepted beside a sick disk, while three that are said to be lost still serve,
remains a false word that can cost writes.

`AcceptedLossTest` had demanded that two old disks of three do not outvote an accepted loss. That is more than is promised. If the abandoned
store had been given two new machines, those disks would be just like this bug's, where only one is old. So the test now has one old disk
and one that lags.
