# An agent still killed a stranger if its dead VM's folder was gone

**How it showed.** As in [the first case](agent-kills-a-stranger-with-its-vms-pid.md), with the folder removed meanwhile. A
tester of that fix found it.

**Cause.** A lock that could not be opened was taken for one that is held.

**Fix.** The group is killed only if the kernel says that the lock is held, or that this agent has a child in the group.

**Test.** The script of this name.
