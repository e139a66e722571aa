# A VM moved after its cancel was confirmed

**Found by** an independent test that recorded calls under load and faults.

**How it showed.** With one of two controllers frozen, the other confirmed a cancel. A second later the source paused the VM and handed it over.

**Cause.** The call was answered when the store had it. A source hears only from its own controller, and needs none once its attempt is armed.

**Fix.** The call is [pending](../confirming-orders.md) until the attempt has ended. The same holds for a drain's or a rollout's cancel, an undrain, a host that is reported failed, and a withdrawn long pause.

**Tests.** `PendingTest`, and `cancelled-migration-moves-the-vm-beside-a-frozen-controller`.
