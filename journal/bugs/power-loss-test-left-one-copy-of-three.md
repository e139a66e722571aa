# The test of power loss sometimes left one copy of three

`Members/PowerLossTest.NoConfirmedWriteIsLost/3` failed once on a busy machine. The power went while one member was still joining and
had no copy, and the test then removed another's. The last member would not found the store, and asked for `--accept-data-loss`.

That is the rule of [last-disk-of-three-founds-the-store](last-disk-of-three-founds-the-store.md): one disk of three cannot show that
it has every confirmed write. The test was written before that rule, and meant to lose only one copy.

In the two rounds that remove a copy, it now waits until every member has one before it cuts the power. A member that is joining again
has its kept copy, so the power may fail then. `PowerLossWhileJoiningTest` makes sure that it does. The other rounds, the load and the
checks are unchanged.

The wait for an operator is a cost of the rule, and no bug. An empty disk cannot show that it never had a copy. So the disks look
just as they would if the one that is left had lagged while the other two confirmed a write, and those had then been lost. Founding
would lose that write without a word. A joiner that has noted the store's commit index could vouch for a log that reaches it, but that
would only shorten the time in which this can happen, from about a second.
`AcceptedLossTest.OneCopyOfThreeWaitsForAnOperatorThoughTheThirdMemberNeverHadOne` shows the wait, and that accepting the loss then loses nothing.
