# On 52 machines

Everything else here was measured on one machine, where hosts share a clock, a kernel and a page cache. These two runs
had none of that. They used 52 virtual machines: four of 4 cores (the driver, and three with an etcd member and a
controller each) and 48 of 2 cores and 8 GiB for the hosts. Their network was tunnelled, with an MTU of 60,000, and the
tunnels used the machines' own cores; processors differed between machines. So the times say little, and the promises are
the result. Each is one run, at commit `f893ebe`. [The runner's page](../workloads/README.md#several-machines) has the steps.

| | `workloads/machines/two-sites.toml`, seed 41 | `drain-2000.toml` with no caps, seed 42 |
| --- | --- | --- |
| Hosts | 48, one a machine; a process for every device | 188; devices packed as the file says |
| Network | Two sites, 20 ms apart, 1% loss each way. All sources in one, 24 of 28 destinations in the other | About 1 ms, no loss |
| Faults | The sites cut apart for 7 s. Power cuts, 3 s each, to a source, a destination, and a machine with an etcd member and a controller. A one-way cut of 7 s around a source, a destination and another such machine | None |
| Promises | All held | All held |
| Migrations | 400 completed, none failed, 330 at once | 2,000 completed, 2,000 at once |
| Drain | 44 s | 30 s |
| Pause as the source timed it: median, p99, longest | 46, 92, 229 ms | 18, 88, 148 ms |
| Pauses undone | 2 | 11 |
| Sent over state | 1.27 | 1.05 |
| Recovered | 33 VMs by replay, 2 from the source's paused copy; all within 1.9 s of the heal | |
| Guests' writes | 74,909 confirmed, none lost | |
| API, p99 and longest | 15 ms, 2.0 s | 35 ms, 0.3 s |
| Largest agent, controller | 30, 49 MiB | 29, 87 MiB |

The source's timing includes the trip of the destination's reply, so it overstates a pause by half a round trip. In the
two-site run most pauses are one and a half round trips, as the protocol says that they should be.

## Each machine

In the order of their shares. The driver records nothing.

| Machines | Busiest second, % of its cores | Least free memory, GiB |
| --- | --- | --- |
| Two sites: store and controllers | 48 45 42 | 15.2 15.2 15.2 |
| Two sites: sources | 100 98 100 100 100 100 100 100 100 100 100 100 100 100 100 100 100 100 100 100 | 5.0 5.3 5.4 5.3 5.5 5.9 5.9 6.0 6.1 6.1 6.0 6.2 6.1 6.3 6.4 6.4 6.3 6.4 6.5 6.4 |
| Two sites: destinations | 88 91 90 93 53 52 7 78 78 71 78 43 79 31 48 50 29 60 77 55 79 49 70 42 57 65 77 47 | 4.9 4.9 4.8 4.9 7.3 7.2 7.4 5.4 4.9 5.6 5.4 7.2 5.5 7.3 7.1 7.1 7.3 6.9 5.3 7.1 5.3 7.2 7.0 7.2 7.1 7.0 5.7 7.1 |
| 2,000: store and controllers | 74 68 51 | 15.2 15.2 15.2 |
| 2,000: hosts | 97 100 99 99 99 99 100 99 100 97 97 97 97 100 100 99 96 97 98 100 93 97 96 96 100 99 99 97 92 98 99 94 99 98 96 97 99 97 94 94 100 98 96 95 92 92 86 91 | 6.1 6.1 6.2 6.2 6.1 6.2 6.1 6.2 6.1 6.2 6.2 6.3 6.2 6.4 6.4 6.4 6.4 6.4 6.4 6.5 6.4 6.3 6.4 6.4 6.6 6.7 6.5 6.5 6.5 6.4 6.6 6.6 6.5 6.6 6.7 6.7 6.6 6.6 6.6 6.6 6.6 6.7 6.7 6.7 6.8 6.8 6.6 6.7 |

## What differed from one machine

- **Cores were the bottleneck, not links.** Every source had a second at or near 100%. On one machine a busy host borrows
  a neighbour's core. That is why the p99 pause of the 2,000 was 88 ms here, against about 30 there.
- **Destinations were used unevenly.** The four in the sources' own site were the busiest, and one far destination was
  hardly used. Placement knows nothing of sites, but it favours whoever has taken bytes fastest.
- **A partition throws work away.** Every attempt across it ended after 3 s of silence and began again, which we take to
  be most of the extra 27% sent ([handover.md](handover.md) has that choice).
- **The first try never started.** `baton-store` looks for etcd in `/usr/bin`, and these machines had it elsewhere.
  `--etcd` says where, but the runner does not pass it; we made a link.

The checker excuses a pause when a declared cut touched either of its hosts, and it was told that the cut between the
sites touched the whole far one. No pause needed the excuse: the longest of all was within the budget.

## Again, with shorter queues

We had [halved the queues](sharing-a-link.md#half-the-queue), and served fewer paths at once, on the evidence of one
machine. The same two runs, on 52 other machines of the same sizes, showed what that costs on a real network. Theirs had a
round trip of 2 to 3 ms. Each is one run, and the faults were as before.

| | Programs | Drain | Pause at the source: median, p99, longest | Sent | Hosts' busiest second | Least free memory |
| --- | --- | --- | --- | --- | --- | --- |
| Two sites, seed 43 | 8086fe8 | 158 s | 45, 90, 192 ms | 1.07 | | |
| | and a third of the distance allowed as jitter | over 170 s; stopped | | | | |
| | and eight long paths at once (0bbe598) | 76 s | 52, 196, 271 ms | 1.24 | 38 to 100% | 4.9 GiB |
| 2,000, seed 44 | 0bbe598 | 76 s | 8, 25, 81 ms | 1.03 | 53 to 94% | 6.2 GiB |
| | with `--slack 3ms --queued 96KiB` | 22 s | 10, 43, 75 ms | 1.04 | 72 to 100% | 6.0 GiB |

The last three kept every promise, and both runs of 2,000 had all of them at once.

- **Between sites, loss is the limit.** We first blamed the delay ceiling, and allowing for jitter did nothing that we
  could see. `ss` then showed Cubic holding each connection to 5 or 10 packets, so what counts is how many there are. The
  old rule had opened many by accident. It is still slower than the first run's 44 s, and its pauses are longer.
- **Within a site, a round trip of 2 to 3 ms is taken for a queue**, and uses up most of a ceiling of 4.5 ms. No host can
  tell that from another drain's standing queue, so we made it the operator's setting, and did not guess.
- **The first run was flagged for promise 6, and the runner was at fault.** A power cut killed a guest's client 2 ms into a
  write, before it had recorded it. The write survived, as it may, and the checker knew of no such value. A share's
  client now records a write before making it ([audit.md](audit.md)).
