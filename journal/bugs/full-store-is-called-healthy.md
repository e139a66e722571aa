# A full store was called healthy

While anyone was reading, `baton_store_healthy` stayed 1 on a store that refused every write, so no alert fired.

Any answered transaction counted, and a full etcd still answers reads.

Only a transaction that puts something counts now. Every controller sends one every 300 ms.

The reproduction of this name shows it. The fix costs nothing.
