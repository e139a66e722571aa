# One old disk of three founded the store

The power came and went, and each time one member founded the store and ran alone. Then its volume was not mounted, and the
other two served. When the volume came back, its log had the highest term, so it founded the store without their writes.

A founder raised the term on its own disk only. A later founder that could not see that disk used the same or lower terms.

Now each founding has a range of a million terms to itself. The founder picks the range above every term that any member
reports, and starts etcd only when a majority of whole disks have stored that choice in `founding-term`. So every later founder
hears of it, and outranks whatever the earlier one wrote alone. A founding that accepts a loss cannot ask the lost disks, so
it skips a million ranges. A lost disk that turns up then never outranks the new store, which it did on paper before, and its
copy is kept as `diverged-…`.

`tests/store/founding_model_test.cc` runs the real rules through every history of three members and three power cuts, with
the power lost after each step and disks emptied, rolled back, read-only or damaged. It fails if the founder does not wait for its term to be stored.
`MemberRules.AStoreThatAcceptedALossOutranksTheDisksThatWereLost` covers the skip.

Cost: a founding waits for one more round of reports and syncs. Terms are large numbers. An earlier version stores no term,
so this holds only [once all members are upgraded](half-upgraded-store-does-not-start.md).
