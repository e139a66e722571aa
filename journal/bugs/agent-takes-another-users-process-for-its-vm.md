# An agent that was not root took another user's process for its VM

**How it showed.** The agent left a container, and the pid that its VM had noted was that of one of root's processes outside.
The VM died, and was listed as running for good. A review of [the earlier fix](agent-takes-another-vm-for-the-one-it-adopts.md)
found it.

**Cause.** A process whose descriptors could not be read was given the benefit of the doubt.

**Fix.** If the agent may not signal the process, it adopts the VM through its socket alone.

**Test.** The script of this name.
