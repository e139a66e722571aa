# A stream of cordons by rack or label starves placements (open)

**How it shows.** Each such cordon makes every placement that is under way fail. Noted in [a busy controller](../a-busy-controller.md).

**Cause.** A selector may match a host that its writer has not heard of, so it writes the one key that all placements compare.

**What was tried.** A cordon of up to 96 hosts wrote only the bookings of those that it knew. That ended the starvation, and no host was called safe too early. But an independent
test gave a host its label while the cordon was on its way, and a VM was then created there after the cordon had been confirmed. That is worse than a delay, so it was undone.

**What is left to try.** The same, with the cordon conditional on a key that every registration and every change of labels writes. Older controllers would not write that key.
Or a key for each rack and label, which placements compare. Older controllers would not compare it. Either lets a VM onto a cordoned host during an upgrade or a downgrade, so neither was built.

**Tests.** `OverloadTest.AStreamOfCordonsOfARackHoldsUpNoMigrationToAnother`, which is expected to fail. `vm-is-created-on-a-host-cordoned-by-label` guards against the failed fix.
