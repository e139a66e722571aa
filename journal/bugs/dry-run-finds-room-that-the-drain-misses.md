# A dry run finds room that the drain misses (open)

**How it showed.** VMs of three device models needed every free slot. The dry run exited with 0, and in some orders of the VMs
the drain left one behind with `no_capacity`. No harm is done, and the drain says so. A review of [the dry run's
fix](dry-run-finds-no-room-though-there-is.md) found it.

**Cause.** The dry run finds any way to place them all. A drain keeps a slot for other VMs only where their needs contain one
another.

**Tried.** Nothing, for lack of time. `Placement::kept_for_others` could ask the dry run's matching whether the waiting VMs fit
without the slot.

**Test.** The script of this name, which is expected to fail.
