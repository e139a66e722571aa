# A hung data disk stopped every cleanup

**How it showed.** All VMs left the host, but it was never safe to reboot, and they could not be deleted.

**Cause.** One thread both deleted checkpoints and reported that a VM's processes were gone.

**Fix.** Checkpoints are deleted by a thread of their own, which nothing waits for. An agent that is stopping gives it 2 s.

**Tests.** The script.

**Cost.** One more thread. A checkpoint may outlast the report that its VM has left.
