# The reserve overlooked room that had been promised

**How it showed.** `vm create --count 8` filled a fleet whose reserve left room for three. A rollout began a host that a VM was moving to, and left no free slot. Found by independent tests of fencing and of rollouts.

**Cause.** The spare room was a sum of its own over the mirror. It lacked writes in flight, arriving VMs and the VMs of operators' drains, and nothing ordered two controllers' creations.

**Fix.** It now adds up placement's own rooms, less the VMs that are on or bound for any draining host. While a reserve is kept, creations and rollouts share one booking key. One controller's creations do not conflict with each other, since its holds count them. The cost: two controllers that create VMs at once take turns.

**Test.** `vms-created-together-use-up-the-reserve`, `rollout-spends-its-reserve`, and the first four of `PromisedRoomTest`.
