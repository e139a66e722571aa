# A VM waited 20 s on a host whose mount had failed

**How it showed.** A new or recovered VM was given to such a host, and was down for 20 s though others could have run it. Found by reading.

**Cause.** A host cannot tell its own fault from an outage of all, so it waited that long before it gave the VM back.

**Fix.** Once the host reports the obstacle, the planner probes other hosts and then the owner again. If only the owner fails, it gives the VM to a host that has answered (`stalled_starts.h`). That is safe since the owner has taken no epoch. The host is then avoided. The first VM still loses about 2 s, or 7 s if the mount hangs. A probe before every placement would save those, but add a round trip to the storage to each creation and recovery.

**Test.** `StalledStartsTest`.
