# At the quota, a restarted controller answered no read

While the store was full, a controller that started said that it was unavailable until there was room. So could every controller
after a mere election in the store, or the first restart of a member that the runbook asks for.

It must begin a timeline before it trusts the store, and have a new reading of the cluster's clock. Both are writes.

A full store now takes those few writes, as a full file system takes root's: a timeline, and a controller's beats and its claim to
plan until its clock is set. etcd counts only puts that are not nested, and their batch has none. They do not make the store look
healthy. A rollback that a host shows is recorded in the same way. Answering without a timeline could not have done that.

The reproduction of this name shows it, as do `election-in-a-full-store-stops-every-read`, which goes on to follow the runbook, and
`QuotaTest.AWriteThatMayExceedItIsCarriedOutAndSaysThatTheStoreIsFull`.

Cost: a full etcd, a shared one too, grows by a few kilobytes for each start or break. That ends at 1,024 timelines, or about 12 MB.
A controller that starts meanwhile takes the planner's role. An etcd that counted nested puts would refuse these writes as before.
