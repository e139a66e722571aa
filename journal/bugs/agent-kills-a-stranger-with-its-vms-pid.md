# An agent killed a process that had been given its dead VM's id

**How it showed.** An agent was frozen while a VM that it had adopted died, and another process got that id. The agent then
killed that process, which could have been another agent's VM. A tester of the core, who read the code, found it.

**Cause.** When a VM ends, its agent kills the VM's process group, for the sake of a device that has hung. The id is kept for it
only while it is the VM's parent.

**Fix.** It does so only while some process still holds the VM's lock, and so keeps the group's id in use.

**Test.** The script of this name.
