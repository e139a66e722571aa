# A second undrain was confirmed while the first was pending

**Found by** an independent test of [pending orders](../confirming-orders.md), which had brought it in.

**How it showed.** An undrain with a new key succeeded at once, and the VM then left the host.

**Cause.** The call waited only for the drains whose cordons it had lifted itself, and the first had lifted them all.

**Fix.** It also waits for each dropped migration from the hosts that it selects.

**Tests.** `second-undrain-is-confirmed-while-the-first-is-pending`.
