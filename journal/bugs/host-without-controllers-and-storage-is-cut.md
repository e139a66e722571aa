# A host that lost its controllers and the storage had its power cut

**Found** by an independent test of fencing. The host's guests ran, and lost their memory.

**Cause.** Its only signs of life went through those two. Its agent still answered other hosts, but nobody asked it.

**Fix.** The hosts that read a silent host's beat also dial its port for migrations. A link that is up, which takes that host's certificate, is a sign of life.
A frozen host's kernel may accept the connection, but the handshake never ends. Hosts that read "off", or are part of a partition, are not dialled.

**What is left** cannot be told from a hang: a host that reads "on", and from which no packet arrives on any network; or one whose agent is dead and whose storage is gone.
Never cutting would leave the VMs of every hung host down. `--max-cuts 0` makes that choice.

**A second look.** Behind an outlet that is sound: in both runs the controllers hear nothing and read "on", for any length of time. Behind a BMC that has a network of its own it is not.
The host could reset the BMC's watchdog, and a controller read that. It was not built, since it needs an IPMI device in the host, which no test has. It would keep the memory of guests that can reach
neither clients nor disks, and leave them down until an operator came.

**Test.** `host-without-controllers-and-storage-is-cut`. `test_a_frozen_host_is_powered_off…` shows that a hung host is still cut. `test_a_host_whose_guest_runs_is_left_on…` is expected to fail.
