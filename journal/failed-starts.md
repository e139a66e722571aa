# Failed starts

**The problem.** After a fence, a VM was given to a host whose run directory was full. The host retried for ever while
another host stood idle, and the VM was listed as running, because a host had taken its epoch. Word of the failure went
only in heartbeats, which a controller keeps in memory.

**Who may say that no process exists.** A controller that acted on the heartbeat would race the host's next try, and
could start a second copy. So the host writes the failure to the VM's record, once the process is gone, and that raises
the epoch. Its next try and the planner's reassignment are then two compare-and-swaps on one record, and only one wins.
The host waits 2 s, so that the planner usually does.

**When to stop.** The record lists the hosts that have failed since the VM last ran, and each gets one turn, up to 16.
Going round again would spread a VM that is itself at fault over the fleet for ever. The last host keeps trying, so a
repair there needs no command; a repair elsewhere needs `baton migrate`.

**Running is written down too.** Heartbeats would have cost the store nothing, but a controller that restarts never hears
those of other controllers' hosts again, and would have to guess. It now costs one write for each start and for each
adoption. A migration costs none, since the claim says it. We have not measured what that adds to creating a large fleet.
