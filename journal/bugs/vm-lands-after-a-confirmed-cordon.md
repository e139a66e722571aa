# A VM landed on a host after its cordon was confirmed

**Found by** an earlier review of cordons.

**How it showed.** With one controller frozen, a VM arrived 1 to 2 s after `host cordon` had succeeded. One that had already paused arrived with no fault.

**Cause.** As for [a cancel](cancelled-migration-moves-the-vm.md).

**Fix.** A cordon, a drain and a label are [pending](../confirming-orders.md) while an attempt could still land against them. A planner that had yet to see a change of pool could also open a new attempt, so that write now names both hosts' records.

**Tests.** `PendingTest`, and `test_cordon_without_a_controller.py`.
