# Asking the scheduler for short turns

**The problem.** A pause is a chain of about twenty wake-ups: agent, VM, devices, the other agent, and back. Stopping
and starting the devices took 0.3 ms each at the median of `drain.toml`, but 3 to 4 ms at p99 on a busy machine. That is
the length of some other task's turn.

**Options.** A real-time class or a negative nice value needs privilege, and takes CPU from everything else. Since Linux
6.12 any task may ask for a shorter turn with `sched_setattr`; it then runs sooner on waking, with the same share.

`ack-race.toml` on 4 cores beside 8 spinning processes, on a machine that was busy with other work too. Runs alternated.
The longest pause, in ms:

| Seed | Default | 200 µs turns for VMs and devices | For the agent too |
| --- | --- | --- | --- |
| 1 | 37.8 | 25.6 | |
| 2 | 59.2 | 30.9 | |
| 3 | 35.1 | 27.0 | |
| 4 | 40.2 | | 25.6 |
| 5 | 40.5 | | 32.5 |
| 6 | 40.0 | | 30.0 |

Drain time did not change beyond the noise (3.95 to 4.32 s against 3.75 to 4.27 s).

**Chosen:** the agent asks once, and its VMs inherit that. These runs cannot tell the two variants apart, and this one is
a single call.

**A wrong guess.** I expected the gain in stopping and starting the devices. Stopping stayed within the noise, so most of
it comes from the wake-ups during the transfer.

## Real-time priority after all

Short turns were not enough. With `drain-2000.toml` short of cores, or ten runs of `faults.toml` on one machine, pauses
of 302 to 489 ms broke promise 5 with no fault. No watchdog helps if it is itself not run, or after the grant.

The objection above was that real-time priority takes CPU from everything else. It does not if it is held only for the
pause: about 10 ms of mostly waiting. The source's VM takes it just before it stops, the destination's when it has
hashed what it holds, each for its devices too, and the agents while any of their VMs is in a pause. The source's VM,
which has the watchdog, is one level above the others. Without the privilege nothing changes, so a host that runs late
also sets its watchdog earlier by as much.

| | Short turns alone | With real-time priority |
| --- | --- | --- |
| `drain-2000` on 20 cores, seed 801: pause p50, p99, longest, ms | 21, 61, 140 | 15, 28, 43 |
| `faults`, seeds 1 to 20, many at once: seeds that broke promise 5 | 8 (ten on 32 cores) | 0 (seven on 20 cores, load average 200) |

The second row's two sides differ in other changes too. On an idle machine it makes no difference: `one-vm.toml` paused for 2.1 to
2.3 ms with it and 1.9 to 2.6 without, four runs each in turn. And once the drain itself had been made cheaper,
`drain-2000` on 20 cores had a p99 of 27 ms without the privilege, and 23 with it.

## Slack for a stolen core

No priority helps on a virtual machine whose core is taken away, and one run had a pause of 330 ms that way
([baseline.md](baseline.md)). A light pause takes 10 ms. One that has taken 150 has met a stall, and the next will break
the promise; so it could be undone sooner than the budget demands, at the price of its attempt.

To imitate theft we stopped the agents and VMs of a run in 16 groups, each for 25 to 30% of the time, in spells of 30 to
50 ms on average and 140 at most. That is far worse than we have seen. Each run moved 1,000 small VMs; seeds 950 to 953.

| The watchdog, for a light pause | Longest pause, ms | Pauses undone | Runs that broke promise 5 |
| --- | --- | --- | --- |
| At 255 ms, less the agent's own lateness (before) | 261, 281, 309, 344 | 12, 26, 37, 27 | 2 |
| Less eight times that lateness, down to 105 | 175, 301, 234, 246 | 12, 47, 56, 37 | 1 |
| **At 155 ms** | 211, 287, 280, 334 | 9, 35, 32, 26 | 1 |
| At 105 ms | 147, 252, 235, 268 | 19, 41, 49, 54 | 0 |

Drain times did not differ beyond the noise. We chose 155, though 105 did best here: healthy runs at peak have had pauses
of 78 ms, and in `drain-2000.toml` an attempt that is lost near the end costs 7 s. So this narrows the risk and does not
remove it, and four runs cannot say by how much. It applies only to a migration's first two pauses, and only while there is
time for another attempt.

## Postponing the pause on a late host

The imitation is now `tools/steal_cores.py`, with a workload of 1,000 small VMs:

    python3 tools/steal_cores.py --seed N scripts/workload workloads/shapes/stolen-cores.toml --seed N --out DIR

Four things changed.

- The destination says in `Turn` how late it has been. The watchdog and the reserve for the grant had known only the
  source's lateness, though two of the three wake-ups after giving up are on the destination.
- No pause begins while either host has lately been late by a fifth of the budget, for at most 3 s.
- If the hosts are still late then, a light pause is undone up to 60 ms sooner again, at 95 ms.
- `Prepared` and `Grant` are written to the socket at once, where they had waited behind the agent's other work. The
  wake-ups that remain after giving up are one for each process on the way, and we found none to remove.

All runs were on 32 cores with a load average of 80 to 170 from other work.

| | Runs | Broke promise 5 | Longest pause of each run, ms | Attempts lost | Drain, s |
| --- | --- | --- | --- | --- | --- |
| Before (seed 950) | 1 | 1 | 324 | 94 | 7.9 |
| With those four (seeds 950 to 969) | 20 | 0 | 189 to 284 | 24 to 61 | 9.9 to 15.0 |
| And with the round trip corrected (seeds 1 to 20) | 20 | 0 | 187 to 291 | 24 to 73 | 10.2 to 30.3 |

**What we had missed.** Late hosts also answer pings late, so a tenth of the predictions were above 40 ms and some near
150. Those pauses counted as heavy and got no margin, just when they needed it. The last row leaves that part of the round
trip out when it sets the margin.

The imitated theft has no memory, so waiting cannot dodge it for long, and real theft may come in longer bursts than 3 s.
Two pauses of 290 ms show that the risk is smaller and not gone. Without theft, `drain.toml` on the same loaded machine
postponed 1 pause in 200.

**A flaw in the imitation.** At first devices were stopped apart from their VMs. A stopped process looks hung to its VM,
where one on a stolen core looks runnable, so guests went on without devices and the final audits failed. Devices now
share their VM's group. One run of the second row (seed 966) still failed two audits, probably because a device had been
found before it had its own name and was put in another group; the tool now goes by the parent.
