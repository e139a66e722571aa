# A stream of cordons by rack or label starves placements

**How it shows.** Each such cordon makes every placement that is under way fail. Noted in [a busy controller](../a-busy-controller.md).

**Cause.** A selector may match a host that its writer has not heard of, so it writes the one key that all placements compare.

**What was tried.** A cordon of up to 96 hosts wrote only the bookings of those that it knew. That ended the starvation, and no host was called safe too early. But an independent
test gave a host its label while the cordon was on its way, and a VM was then created there after the cordon had been confirmed. That is worse than a delay, so it was undone.

**Fix.** Such a cordon writes the bookings of the hosts that it knows, and a key for each of its racks or for one label. A placement compares those of its own host, and the revision of that
host's record. That had been rejected because an older controller writes no such key. But every cordon still writes the one key, and these leave its *value* unchanged, while an older controller's
changes it. So a placement compares that value, and no controller needs to know another's version.

**Open** for a cordon of over 64 hosts, whose bookings would not fit a stock etcd's transaction. The keys of racks and labels are not enough alone: the writer may name a host
that has since lost the label.

**Tests.** `OverloadTest.AStreamOfCordonsOfARackHoldsUpNoMigrationToAnother` and `ScopedCordons`, of which `AStreamOfLargeOnes…` is expected to fail. `vm-is-created-on-a-host-cordoned-by-label` guards against the failed fix.
