# A failed write hid a rollback in a shared etcd

A shared etcd was rolled back, and another tenant used up revisions. Then a write of Baton's failed its condition, as that of
`baton cluster create` does, before a timeline had begun. The timeline before was recorded as lasting until that write, and so as
including the revisions that the hosts' proofs named.

Baton's last write is known by a counter, which each batch raised whether or not its writes were carried out.

If only one transaction of a batch writes, the counter is now raised inside it, under its conditions. Until a timeline has begun,
every write is of the cluster's record or a restore's, and those never share a batch.

`SharedEtcdTest.AWriteThatFailsIsNotTakenForTheLastWrite` shows it. The fix costs nothing.
