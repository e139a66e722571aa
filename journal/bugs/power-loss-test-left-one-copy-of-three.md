# The test of power loss sometimes left one copy of three

`Members/PowerLossTest.NoConfirmedWriteIsLost/3` failed once on a busy machine. The power went while one member was still joining and
had no copy, and the test then removed another's. The last member would not found the store, and asked for `--accept-data-loss`.

That is the rule of [last-disk-of-three-founds-the-store](last-disk-of-three-founds-the-store.md): one disk of three cannot show that
it has every confirmed write. The test was written before that rule, and meant to lose only one copy.

In the two rounds that remove a copy, it now waits until every member serves before it cuts the power. The other rounds, the load and
the checks are unchanged.

The wait for an operator in that case is a cost of the rule. A member that can show that it has never voted might be left out of
the count, which has not been tried.
