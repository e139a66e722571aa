# An agent in a new pid namespace killed the wrong VM

**How it showed.** The agent was moved into a container while a VM ran. That VM stayed `starting`, with its writes unconfirmed.
Once a second VM had the same pid inside the container, deleting the first killed the second. A tester of the core found it.

**Cause.** The agent opened the pid that the VM had noted, which means nothing in another namespace.

**Fix.** It checks in `/proc` that the process holds the VM's lock file. A VM whose pid is nobody's or a stranger's is adopted
through its socket alone: it is told to end instead of being signalled, and its lock shows when it has.

**Test.** The script of this name.

**Cost.** A new command to the VM's process. Such a VM cannot be ended while it is frozen, or if it is of an older version. It
then stays `deleting`.
