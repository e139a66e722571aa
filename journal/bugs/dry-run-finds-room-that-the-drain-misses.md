# A dry run found room that the drain missed

**How it showed.** VMs of three device models needed every free slot. The dry run exited with 0, and in some orders of the VMs
the drain left one behind with `no_capacity`. A review of [the dry run's fix](dry-run-finds-no-room-though-there-is.md) found
it.

**Cause.** The dry run finds any way to place them all. A drain kept a slot for other VMs only where their needs contained one
another.

**Fix.** Both use the same matching. A slot is kept if fewer of the waiting VMs with other needs would fit without it.

**Test.** The script of this name, which tries all 20 orders.
