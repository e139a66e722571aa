# A VM whose device had died waited for its checkpoint

**How it showed.** The data disk hung during a checkpoint, and then a device died. The VM's process never ended, and was listed
as running. A tester of the core found it.

**Cause.** On its way out it joined the thread that writes the checkpoint.

**Fix.** It exits at once. That ends any wait that a signal can. For one that it cannot, see
[hung-checkpoint-keeps-a-host-from-draining](hung-checkpoint-keeps-a-host-from-draining.md).

**Test.** The script of this name.
