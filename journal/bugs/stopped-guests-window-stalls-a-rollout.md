# A stopped guest's window stalled a rollout

**How it showed.** A host was begun four days before its running VM's window, and held the rollout's only place. Found by an independent test of the operator's tools.

**Cause.** A stopped guest never waits, so its window was taken to be open, and the host to be due.

**Fix.** Only VMs with a guest to disturb count, by the same test that decides whether a VM waits.

**Test.** The script of this name.
