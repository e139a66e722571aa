# A busy controller

## The problem

At 40,000 hosts the API's p99 had gone from 0.1 s to over 1 s. A thousand one-host drains stalled the planner in 3 runs of 3, and 2,650
sound hosts of 10,000 were then called unreachable. With 2,200 migrations every controller's core thread was 43% busy, and the planner's 80%.

Figures marked (trial) are from throwaway patches to dec5fe2 that showed each cause. The others are of the code that was kept. All are single runs
on a shared 32-core machine at a load of 30 to 100, so trust their counts and shares, and not their times.

## Causes, and what was done

| Cause | Done | By itself |
| --- | --- | --- |
| A call that quoted an old etag looked up every newer receipt: 40 ms among 200,000 | An index of receipts by what they decided | Core thread 99% to 31% busy, and p99 2,034 to 91 ms, on `old-vms.toml` (trial) |
| The mirror took one watch response a turn, and etcd sends 150 to 250 a second | gRPC's thread reads up to 1 MiB ahead, and a turn takes it all | 423 revisions behind to none, and p99 1,031 to 243 ms, at 40,000 hosts (trial) |
| Every placement compared one key that every cordon wrote | A cordon of up to 16 named hosts writes their bookings instead | Not measured alone. See below |
| Each event of a host visited every drain | Drains are indexed by host | Not measured alone |
| A controller whose writes were answered counted as able to let hosts in, though its mirror was seconds behind | It accuses only while the store's confirmation of its mirror is under 2 s old | In `overload_test.cc`, 4 of 4 hosts called unreachable after 6 s, to none |
| An overloaded controller dropped whole gossip, and with it the word that a host was served elsewhere | It drops only progress | |
| Each report had placement count a host again: 27% of two core threads' time at 2,000 migrations, and hearing reports 41% | One report in (1 + migrations / 500) is heeded, and the same share goes to controllers that do not plan | By arithmetic, four fifths of that 27%. Not measured again |
| Reports waited in one line with calls and beats. With 5,000 switchovers at once, the planner fell 4 s behind and was taken for dead | Reports that come by gossip have a queue of their own, with at least a third of the thread | Not measured |

With the first six, `storms/many-drains.toml` (10,000 hosts) took 33.8 s for 1,000 one-host drains, and 36.4 s for one drain of those hosts. No host was called
unreachable. The 1,000 drains made 5,382 migrations for 5,000 VMs, and lost about 1,300 attempts to hosts that were cordoned next.

## The hot key

| Option | Why not, or why |
| --- | --- |
| 64 keys by a hash of the host (trial) | Emptied the hosts in 45 and 81 s. But a 64th of all placements still fail with each cordon, a large cordon writes 64 keys, and older controllers neither write nor compare them |
| **The host's booking key** | Every placement since before dec5fe2 compares it already. So there is no new key or condition, no false conflict, and a mixed set of controllers is safe both ways |

A cordon by rack or label may match a host that its writer has not heard of, so it still writes the one key, as does a cordon of many hosts. A stream of *those*
would still starve placements. A key for each rack would be the next step.

## Being late

One signal stands for every kind of delay: the age of the last transaction whose revision the mirror has reached. Its answer comes through the same poller and core thread as
a host's Hello. The first version let a controller that stayed late keep its racks, so that a dead host there could never be fenced. It now stops beating after 10 s, if another is well.
If all stay late, nobody is called unreachable.

A line at the handshake limiter is not part of that signal. Only the rule about crowds covers it.

## Keeping it so

`work_test.cc` runs the same calls in fleets of 2,500 and 7,500 hosts, and counts steps through ordered containers, by having the linker wrap libstdc++'s two functions for them.
CPU time would be flaky, and allocations miss a walk that makes none. It cannot see a walk over a vector or a hash table.

These walks went too: all VMs at each change of controllers; all hosts, likewise; all drains, for a new drain, the metrics, the progress board and the sweep; and all VMs, hosts or drains for a list by state.
In a fleet of over 2,000 hosts the voters are chosen again every 30 s at most, unless one of them has changed.

These remain:

- A dry run, a selector with only labels, a change of labels and the start of a rollout each visit every host, for 50 to 250 ms at 40,000.
- A new planner visits every finished migration once. The planner visits every unreachable host each second, and every draining host at each plan.
- A large cordon is applied in one turn: 275 ms for 8,000 hosts.
- The planner hears every report, so its thread is still the ceiling.

**Not built: progress only for those who ask.** Any controller shows a migration's timeline and a drain's forecast, so it would have to hold a call until reports had come round, or pass it to the
planner. Sending the others a share bounds the same cost, and keeps every answer local.

## A regression between dec5fe2 and 0.2.0

`fleet.toml` with four controllers, three pairs in turn on an idle machine:

| | dec5fe2 | Later |
| --- | --- | --- |
| Takeover, s | 19.1, 9.8, 9.9 | 23.7, 11.1, 15.6 |
| A controller's memory, MiB | 1,670 | 1,780 |
| Attempts lost | 0, 0, 0 | 3, 3, 3 |
| API p99, s | 1.05 | 1.05 |
| Drain over floor | 1.026, 1.089, 1.039 | 1.117, 1.025, 1.049 |
| The cores waited for the machine's host, s | 125, 78, 10 | 198, 8, 8 |

**Neither cause was found.** [Standby streams](standby-streams.md) replace the takeover that had slowed. No attempt was lost in two runs at 10,000 hosts with up to 700 migrations at once.
With the whole drain (800 hosts, 2,000 at once) into 9,800 hosts, at a load of 100, attempts were lost in two ways:

- 478 by a pause that was undone, while hollow processes lagged by 100 to 200 ms. We took that for the machine, but [an idle one later showed as many](standby-streams.md#at-full-size).
- **Exactly 3 by redirection**, from hosts that were taken for slow though all links are equal. The rules for that have not changed since dec5fe2. The count fits, but it was a wrong guess.

Three full runs of b501d9b0 with six controllers lost 1, 0 and 3 attempts, **all by a pause that was undone**, and none by redirection. Why those pauses ran over is not known.
