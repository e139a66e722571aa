# The search for a host's processes could miss one

An agent with exactly one descriptor to spare found no holder of a lost VM's lock, and would have started the VM again.

The list of `/proc` took that descriptor, and each process that could not be read counted as another user's. The last
check ran once the descriptor was free again. A process that was hidden by `hidepid` was missed too.
And a stranger's lock of several bytes, which starts at a known VM's, hid all later ones.

Now no error rules a process out, except that one which is closed to inspection is still judged by its name. With `hidepid` every lock counts. A long lock
always counts as unknown.

`Locks.*` in `tests/hypervisor` shows the descriptors and the long lock. `hidepid` was only read.

If `/proc` has `hidepid`, any account's lock can keep the agent out. A `--vm-program` must have a name that begins with
`baton` if it is closed to inspection, as one with file capabilities is.
