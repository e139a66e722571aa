# One flipped bit replaced two good copies

A bit of a guest's write went bad in one member's database. That member founded the store after a power cut. The others
copied its database and deleted their own, and the VM could never start again.

etcd's log has checksums, but its database has none, and nothing was verified before an old copy was deleted.

In Baton's own etcd each value now ends in a checksum of its key and itself, and `store/database/database.cc` reads the file and checks
those and its tree. A member does so while it waits, and does not found if it is damaged; when it has joined, before it
deletes its old copy; and again and again while it serves, starting over if it finds damage. Clients use no damaged value, and
a backup takes another member's database. We did not compare the members' databases with each other instead: with one of three
lagging, two that differ do not say which is right.

`tests/store/damage_test.cc` damages a stopped member and a running leader, and flips each bit of a stored value.

Cost: 12 bytes a value, and two comparisons in etcd for each condition on a value, so that values from before still match. A
member reads its whole database when it starts and joins, and for up to 2% of the time after. Earlier controllers cannot read
the new values, so upgrade them together. Erasures and etcd's own bookkeeping have
[a weaker check](damage-outside-the-values-spoils-all-three.md).
