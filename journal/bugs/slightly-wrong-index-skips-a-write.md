# A slightly wrong index in one database skipped a write

A review of the store's fixes found it. If the index of the last entry that a database holds went bad in its lowest bits, and still
lay within the log, its member could found the store. etcd then skipped a few entries, or applied some twice, and the others copied
the result. An erasure whose key changed into another key that exists went unnoticed too.

etcd writes both without a checksum, and only [values that are impossible](damage-outside-the-values-spoils-all-three.md) were noticed.

The log is the second source. It does not say which revision an entry made, but the database has every recent revision, so a member
can work out what an entry would have written at each. While its etcd is stopped it now walks back through both, from the entry that
the database claims, until either ends. Each entry must have written nothing, or exactly the next revision back. If not, the database
counts as damaged, and the rules for that apply: the member does not found the store, and copies a sound one.

We did not compare two members' copies, as first planned. When they differ, that does not say which is right.

The script shows it, and so does `tests/store/replay_test.cc`, which tries every index of a real log.

Cost: a member that stops reads its whole log, and holds that and an index of its keys in memory for a moment. With 300,000 keys
and 820,000 transactions of history, on a busy machine, the check took 2.3 s in place of 0.4 s, in one run. `baton-store` now
knows how etcd 3.4 carries out a transaction. The walk ends at a request of a kind that Baton never sends, such as one with a lease.
