# `baton drain` succeeded for a host that was fenced again, and ran a VM

**How it showed.** A backup had a live host as fenced. After the restore it was fenced again, as the runbook says, to let its
agent in. Its drain finished at once, and the command exited with 0. A tester of the clients found it.

**Cause.** A fence counts as a report that the host holds nothing. This one's agent had VMs, and was about to list them.

**Fix.** A drain does not finish while a fenced host has a refused agent with VMs. The command line does not pass over a fenced
host whose name an agent asks for.

**Test.** The script of this name.
