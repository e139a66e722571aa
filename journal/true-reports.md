# Making Baton's reports true

Five scripts in `tests/reproductions/ordinary_use` showed a report that was false, or missing when it mattered.

## Which VMs are down

The metrics had a gauge for each known trouble, and a fenced host's VMs with no room fell between them. `DownVms` turns that around: a VM is down unless
its record shows that its owner's present run runs it, and that owner is up. Any new way to keep a VM from starting is then counted with no new code.

- **An unreachable host's VMs count**, though only the agent may be dead. Baton never fences by itself, so a dead host's VMs stay down until somebody acts, and that
  used to be a ticket after five minutes. The label `cause` lets a site route it differently.
- **A VM that is starting counts after 10 s.** Leaving that to the alert's `for` fails in a large fleet, where some VM is always starting and the sum never reaches zero.
- The counts follow the mirror's changes. `GetCluster` comes before every command, so it must not walk 200,000 VMs.

A fence could have foretold whether the VMs have room. That would be one more forecast to be wrong, so it says only what is so, and `--wait` reports what happened.

## Hung devices and crashes

These are in the agent's memory and in each heartbeat while they hold, and a controller forgets one that it has not heard for 15 s. To say it once, as `started_from` does, would
leave a restarted controller without it, or with a stale one after lost gossip. The count of crashes begins again with the agent, and on another host.
A test seemed to lose the note when the agent restarted. It had not: the kernel continues a stopped process whose group is orphaned, so the device no longer hung.
An idle device is asked something only at a checkpoint; in one trial its note took 19 s.

## 99% with nothing sent

An attempt that ended before its first round reported its work left from counters that were still zero, and the percentage never falls. It now reports the whole VM.
That a percentage never falls is promised to API clients, so one that was earned by an attempt that then failed still stands during the next.

## Dry runs

A VM is tested alone against the deadline, since pacing never opens more than a host can send in time. Its whole size counts, though pages of zeros are not sent, and a measured
rate may date from a cap. Both err toward "no", and the answer names the rate that it used.

## A filtered port

The reason depended on whether the deadline fell during a dial or between two. A dial that was cut short now leaves the last real failure in place. If there was none,
the reason stays `deadline`, as a very short one deserves, and the text names the port.

## One address for two controllers

The first guess was to stop the later controller, as is done for a shared name. But the later one may be the address's true owner, and the flapping has a wider cause:
a controller vouched for the hosts that it held for another only by gossip, so a firewall between the two does the same. It now vouches in its member record too while it is not heard,
and sends hosts only to a controller that has echoed it.
