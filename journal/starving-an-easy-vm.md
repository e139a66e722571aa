# Why an easy VM could take more than 6 s

**The problem.** About 1.5 seeds in a million simulated migrations broke the bound on progress ([simulator.md](simulator.md)).
Seven of the 24 that were listed still took 5 s or more at d65fec1. To get more, we biased the generator for a while toward
tenants, slow links, budgets of 150 ms, crowds and guests that cannot converge, and also printed every VM that took over 3 s.
That gave a failure in every 20,000 migrations. No bound, checker or scenario was changed.

| Cause | Seeds at d65fec1 | Remedy |
| --- | --- | --- |
| Waiting on its host behind a long reservation, or behind others' regrowths | 70603955, 51203841, 70209645, 14005043 | One rule: an attempt that has waited twice what its round needs goes first |
| Beside a tenant, a stale idle round trip shrank the window to one chunk in 16 trips | The same, and 60414065 | Probes go on during reservations; one probe is believed once the window has collapsed; small and urgent windows back off less |
| A pause of 90 MB under a cap left its host silent for 15 s | 61204653 | Other migrations go on at half the cap meanwhile, and other large pauses wait |
| Pause after pause was undone, since migrations double a tenant's queue | 61407706 is like it; the rest are biased seeds | The attempt reserves an idle link |
| The reserve for the grant rested on an old round trip. Too long, it undid pauses; too short, it broke promise 5 | Biased seeds | A ping follows the pause's last bytes |
| A draining host with little left got 5% of its rack's cap | A near miss | No weight counts for less than a fifth under a cap |

We expected the first cause to be most of it. The second was as common, and made the others worse, since a rate measured
on a trickle makes a light pause look heavy.

**The rule.** It replaces two: a turn for others after an unused reservation, and a turn for first rounds. Those helped only
first rounds, never interrupted a reservation, and began again whenever one chunk got through. Time is owed only for waiting
behind urgent work, so the first rounds of a drain keep their order. Among overdue attempts, the longest owed first and the
earliest overdue first both let livelocked VMs crowd out an easy one; the fewest bytes in all does not.

**Results.** Failing seeds in about 228,000 biased migrations. We had used these seeds while working, so they are no fresh sample.

| Bias | d65fec1: progress, and other failures | 4248fcd |
| --- | --- | --- |
| A tenant, slow links, 150 ms | 9, and 5 of promise 5 | 1, and 0 |
| A tenant, slow links, more hard VMs | 10, and 2 | 1, and 0 |
| Crowds, slow links, more hard VMs | 7, and 1 | 1, and 0 |

Unbiased, on new seeds: 2,237,796 migrations from 82000000 at a349f72, and 3,639,757 from 83000000 at fa034b9. None broke the bound
or promise 5. Seven seeds broke promise 3 ([clocks.md](clocks.md)).

`drain-500` on five cores of a very busy machine, in turn, took 1.55, 1.36 and 1.33 times its floor, against 1.59, 1.41 and 1.33
for d65fec1. It lost 21, 6 and 7 attempts against 12, 10 and 8. Our first version was worse, in two ways that the simulator
cannot show: it took a late host's slow answer for a queue, and so lost 8 to 23 attempts against 4 to 13, and it reserved
an idle link against that queue up to 18 times in a run.

On an idle machine, three runs each in turn, `drain-500` took 1.61, 1.69 and 1.59 at d65fec1, and 1.72, 1.50 and 1.84 at 837482a, which
lost 41 attempts in its worst run. That looked like a reason to undo all this, so we ran three builds side by side, six runs at a time:

| Build | Runs | Drain over floor: median, range | Pause p99, ms: median | Attempts lost: median |
| --- | --- | --- | --- | --- |
| d65fec1 | 9 | 1.74, 1.46 to 2.06 | 98 | 35 |
| 5165fc0, without these remedies | 8 | 1.65, 1.57 to 2.05 | 102 | 23 |
| 8b2b044, with them | 9 | 1.64, 1.53 to 1.98 | 106 | 18 |

The drain's time does not differ by more than its noise. The pause may be a few milliseconds longer, and about a sixth more acknowledgments
are stale. Seven more runs each, in turn on the idle machine, gave a median of 1.66 (1.50 to 1.91) at d65fec1 and 1.70 (1.59 to 1.84) at cb635ae,
with pause p99s of 86 and 87 ms. **But the p99 of the time that guests lost rose from 103 to 403 ms**, and we have not found which change did that.
We kept the remedies, since some of them prevent breaches of promise 5.

**What failed.**

| Tried | What happened |
| --- | --- |
| Take any long delay on a collapsed window for the idle round trip | In a crowd, the queue ratcheted up to 180 ms |
| Believe every probe during another host's reservation | Heavy pauses spoil probes. A simulated `heavy-stops` took 10.6 s against 10.0, and lost attempts |
| Let an overdue attempt press against another host's reservation | The same drain took 20 s, and lost 58 attempts in six runs |
| Stop a holder's padding during another VM's pause; rest longer after every unused reservation | No difference that we could measure |
| A weight of at least half under a cap | A capped drain's time left was 36% off |

On the way, a change of timing showed that a guest which outwrites its destination's devices sought reservations. They could
not help, and its state got dirty again while it rested between them. It no longer does.

**Open.** The biased runs still fail, about a tenth as often, so ten million migrations may yet meet one such seed.

- Beside a tenant's queue of 50 ms with a budget of 150, other hosts' reservations can keep a pause from fitting for seconds.
  Only a rack's hosts give way, and not the other sources of a destination.
- In a crowd under a rack's cap, a host with 1.2 MB/s can serve smaller overdue attempts for longer than the bound.
- The window's share of these changes, 17 lines in `path.cc`, should go when the kernel takes over congestion control.

## Six seeds in ten million migrations

We expected more starvation on a link. But in all six, no attempt was open during the 6 s: the planner was waiting.

| Seed | Cause | Fix, or what would be needed |
| --- | --- | --- |
| 90057176 | A clock reading from 3.3 s committed at 18.0 s, after its planner had died at 13.8 s. The next planner counted on from it, so a backoff with under 1 s left had 11 s left | Fixed: each reading is conditional on the revision of the one before it |
| 90076025 | The destination, host-2, was cordoned, and so was host-0. Only host-3 and host-4 were left, and both were unreachable | The checker was wrong; see below |
| 90094294 | The destination, host-2, was cordoned, and so was host-1. Only host-3 was left, and it had no agent | The same |
| 90140641 | The destination, host-1, was cordoned, and so was host-2. Only host-3 and host-4 were left, and both had been removed | Fixed: placement had gone on hoping for a removed host |
| 90141085 | The VM's process died, and host-0 and host-2 were cordoned before the retry. Only host-3 was left, and it was unreachable | The checker was wrong |
| 90145606 | The destination, host-2, was cordoned, and so was host-0. Only host-3 was left, and it was unreachable | The same |

**The late reading.** Limiting the wait to the longest backoff would have cured this seed, but a drain's retries and the retention
of records use the same clock. The condition adds one comparison and one read to a write that is made every 300 ms. It can cost
a reading when the one before it has not been answered.

**The other four.** No host could have taken the VM. A migration whose only room is on an unreachable host waits for that host until
its deadline, as `trial.cc` expects. The checker of progress excused a wait for a full host, and had not been taught about
absent ones. It now excuses that wait too, for as long as no present host has room. We could instead have failed such a migration at
once with `no_capacity`. But then a host that is unreachable for a moment, which a slow controller can cause, would fail migrations that now complete.
