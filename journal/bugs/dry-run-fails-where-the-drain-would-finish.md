# A dry run fails where the drain would finish (open)

**How it shows.** A VM is on its way to a host, and would have nowhere to go from there. A dry run for that host fails. The drain's cordon then turns the VM back, and the drain finishes.

**Why no answer is always right.** The two tests of `ArrivalAfterADryRun` are the same up to and including the dry run. In one the drain begins next, and leaves no VM. In the other the VM lands first, and
is left. Whatever the dry run says, one of them fails. [Predicting the cordon's effect](dry-run-counts-a-vm-that-will-not-arrive.md) was tried, and [gave a false yes](dry-run-overlooks-a-paused-vm.md).

The dry run now says both: that the VM is on its way, and that a drain which begins before it lands may turn it back.

Two more of its assumptions are of that kind: a migration that would free room may fail, and a guest may fill its pages of zeros.
The argument does not cover packing. The dry run and the drain place VMs in different orders, so at the very limit they can disagree even if nothing else changes.

**Test.** `ArrivalAfterADryRun.TheDryRunWasRightIfTheDrainBeginsFirst` is expected to fail.
