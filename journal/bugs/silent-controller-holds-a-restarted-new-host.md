# One silent controller held a new host for 16 s, if its agent had restarted during the outage

**How it showed.** The store was lost, the controllers were silent, and the agent of a host that the backup lacked restarted. After the
restore one controller stayed silent. The agent waited 16 s for it, and its VM's name was given out meanwhile. A tester of restores found it.

**Cause.** An agent with no run waits twice as long after each timeout, since it does not know how large a crowd it is calling with.
[An earlier fix](controller-pauses-as-it-sends-a-new-host-back.md) had spared only an agent that a controller had sent back.

**Fix.** An agent that holds VM processes never waits longer. Only such an agent has a VM that could run twice.

**Tests.** The script of this name, and `Session.WaitsLongerForEachSilentControllerOnlyIfItHoldsNoVms`.

**Cost.** If the agents of a large fleet all restart at once while their VMs run, each calls again every 2 s or so, which costs the
controllers more handshakes. They serve the newest caller first when the line is long, so hosts still get in. This was not measured.
And such an agent [never attaches if every call takes over 2 s](restarted-agent-never-attaches-over-a-slow-path.md).
