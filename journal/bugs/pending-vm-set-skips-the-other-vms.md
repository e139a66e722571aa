# A pending change of policy kept the other VMs from theirs

**Found by** an independent test of [pending orders](../confirming-orders.md), which had brought it in.

**How it showed.** `vm set web db` said that its change was stored and needed no other call, while web's was pending. Nothing had been sent for db.

**Cause.** The command waited for each VM before it sent the next.

**Fix.** It stores every change first, and then waits for those that are pending.

**Tests.** `pending-vm-set-skips-the-other-vms`.
