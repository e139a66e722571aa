# One bad small file on one disk kept the store down

Two things were each seen once. With a wrong number in `member-count`, the member with the best log waited for a majority of
seven, and the others waited for it. With a `cluster-id` that could not be read, a member never answered the others.

A founder believed its own disk's count alone. And a member published its report only after it had read every file.

The count is now the median of those on the cluster's disks. A member that cannot read a file answers that it is unfit, logs
why, tries again each second, and joins once it can.

`DamageTest.ACorruptCountOfMembersHoldsNobodyUp` and `DamageTest.AMemberThatCannotReadItsIdHoldsNobodyUpAndJoinsOnceItCan` show them.

Cost: none.
