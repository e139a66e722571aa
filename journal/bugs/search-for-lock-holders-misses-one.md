# The search for a host's processes could miss one

An agent with exactly one descriptor to spare found no holder of a lost VM's lock, and would have started the VM again.

The list of `/proc` took that descriptor, and each process that could not be read counted as another user's. The last
check ran once the descriptor was free again. A process that was hidden by `hidepid`, or closed to inspection and not
named `baton-*`, was missed too. And a stranger's lock of several bytes, which starts at a known VM's, hid all later ones.

Now only a process that has ended, or that was read in full, is ruled out. With `hidepid` every lock counts. A long lock
always counts as unknown.

`Locks.*` in `tests/hypervisor` shows the descriptors and the long lock. The other two were only read.

If a process of the agent's user cannot be inspected, or `/proc` has `hidepid`, any account's lock can keep the agent out.
