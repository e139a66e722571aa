# Zeros at the very end of a lone member's log passed for a torn write

**How it showed.** It was [a known limit](store-of-one-cuts-its-log.md), and the test below then showed it. The power fails within 0.1 s of a confirmed write, and the
log has zeros from that write on. The member found nothing wrong with its disk.

**Cause.** Those are the same bytes as a write that never finished. Only the database can tell them apart, and etcd wrote that every 0.1 s.

**Fix.** A lone member's etcd runs with `--backend-batch-limit=1`, so a write is in the database before it is confirmed. The database is then ahead of such a log,
and the member waits for `--accept-data-loss`. A disk that takes back both writes is an old disk, which a store of one cannot notice.

**Test.** `ReplayTest.ZerosOverALoneMembersLastConfirmedWrite…`. Without the fix it failed three times in four, since it must stop etcd within that 0.1 s.
`store-of-one-cuts-its-log` and `store-of-one-skips-a-write` need a confirmed write that only the log has, as a disk of 0.2.0 may. They now run etcd with its old limit.

**Cost.** Two more syncs for each write to a store of one. On an overloaded machine, in one run side by side, a put's median went from 5.5 to 10 ms, and 16 writers
that did not batch went from 540 to 195 puts a second. Larger stores are not affected.
