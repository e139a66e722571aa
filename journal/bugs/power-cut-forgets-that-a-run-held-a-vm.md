# A plain reboot after a restore passed for a fresh installation

**How it showed.** An agent with an empty disk took over its running VM. After a later power cut the VM waited for an absent
host. A tester of the fixes to claims and containers found it.

**Cause.** The only sign that the run had held the VM was cleared when the VM was reported as stopped.

**Fix.** The record of the adoption notes that run.

**Test.** The script of this name.
