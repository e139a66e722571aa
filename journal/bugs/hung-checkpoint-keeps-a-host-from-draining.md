# A checkpoint on a hung disk kept a drained host unsafe

**How it showed.** A host's data disk hung as a block device does, in a write that no signal ends, while a VM wrote a checkpoint.
After a drain the VM ran elsewhere, but the host was never safe to reboot, and the VM could not be deleted. A tester of the core found it.

**Cause.** A thread of the VM's own process writes the checkpoint. That process cannot end, so it keeps its locks and its memory.

A read that was given up as the VM recovered left such a thread too, as a review had suspected.

**Fix.** [A `baton-disk`](agent-cannot-end-on-a-frozen-disk.md) writes, reads and deletes checkpoints, under a lock for each VM if it
changes one. The agent waits a second for it after the VM has ended, and then reaps it whenever it ends.

**Test.** The script of this name, and `hung-read-keeps-a-host-from-draining`.

**Cost.** A process for each checkpoint, whose bytes now pass through a socket. A recovery reads one piece at a time.
