# A checkpoint on a hung disk keeps a drained host unsafe (open)

**How it showed.** A host's data disk hung as a block device does, in a write that no signal ends, while a VM wrote a checkpoint.
After a drain the VM ran elsewhere, but the host was never safe to reboot, and the VM could not be deleted. A tester of the core found it.

**Cause.** A thread of the VM's own process writes the checkpoint. That process cannot end, so it keeps its locks and its memory.

**Not fixed.** No data is lost, and the answer errs on the safe side. The way round is to power the host off and fence it. The fix is
for a process that holds no lock to do the writing. To count the VM as ended while its locks are held would keep the host's next agent out.

**Test.** The script of this name, which is expected to fail.
