# Leaving a destination

**The problem.** In `slow-destination`, one VM's destination falls to a fiftieth of its link after 4 s, while three other hosts are idle. The drain took 7 times its floor,
and only because the link healed. The old redirection could not act: it went by a host's *peak*, which a link that turns slow keeps, and it never withdrew an attempt that had
sent a quarter of its VM. It also withdrew 2 to 11 attempts between equal hosts in `drain-2000`.

Both faults have one cause. [Four rules in a row](drain-scheduling.md#redirecting-by-predicted-finish-time) tried to tell from rates alone whether a host *could not* receive more, or *was not sent* more.
Rates do not hold that. With one VM they cannot even tell a slow destination from a slow source, and leaving in the second case sends everything again over the slow link.

**What holds it** is where the queue is. Each path keeps a queue of about 6 ms at its bottleneck. If that is the source's link or uplink, the source's heartbeats wait in it too.
So the controller echoes a heartbeat's stamp, and the source compares the two round trips. A starved destination answers pings late, and looks the same as a slow link.

| Option | Why not |
| --- | --- |
| Send padding to another host, and measure it | The surest. But it needs links that no attempt calls for, and takes bandwidth from a drain whose links are full |
| Leave on rates alone, and accept a wrong guess | A source that turns slow near the end pays for its whole VM at the slow rate |
| The one-way delay of heartbeats, measured by the controller | Clocks drift, so a queue that stands for half a minute is forgotten |
| The destination's round trip to its controller | A busy controller would then make hosts look slow. On the source's side, the same noise only delays leaving |

## Measured

`baton-drain-study`, seeds 1 to 40 of each shape: the geometric mean of drain time over floor, and attempts lost (in how many fleets).
In the two slow shapes, one link becomes 5 to 60 (for a source, 5 to 10) times slower for good.

| | `equal` | `uneven` | `slow-destination` | `slow-source` | `tenants` |
| --- | --- | --- | --- | --- | --- |
| The old rule | 1.082; 0 | 1.185; 179 (27) | 6.55; 57 VMs never moved | 4.09; 6 (4) | 1.087; 9 (2) |
| Queues, against the least of the source's other paths and its heartbeats; 1.6 times slower than the best | 1.081; 4 (2) | 1.172; 220 (33) | 1.405 | 4.17; 48 (16) | |
| Other paths count only if twice as fast; a host that once kept up must fall threefold | 1.082; 0 | 1.184; 223 (34) | 1.499 | 4.09; 6 (5) | 1.082; 22 (10) |
| The credit for an uplink no longer hides a fall; beside tenants a path must fall eightfold | 1.082; 0 | 1.184; 224 (34) | 1.463 | 4.09; 6 (5) | 1.085; 6 (4) |

- **My first guess was that the least queue on any other path is the source's own.** But a link that is dialled while the source is busy never sees an empty queue, so it shows none,
  and every older path looked limited by its destination. That was the 48.
- **A mean over two reports hides a host that went idle between them.** Whether a host is slow now goes by its highest report.
- **Hosts behind one full uplink all have a queue at their end**, and get parts of it by chance. Without credit for that, the one with the smallest part looks late.
- **Patience grows with the work at stake**, as in renting skis: a fault of 2 s must not cost a transfer of minutes. A third of the time to send it again keeps `slow-destination` under 1.9.
- In `tenants`, all flows go to two of the destinations, so those are not quite equal.

To need only half of the reports to be limited, instead of three quarters, gave 1.458 against 1.503 on `slow-destination`, but lost 2 attempts between equal hosts. It is left out.

With real processes, on a machine at a load of 60 to 75, `slow-destination` took 1.77. With the fault on the source instead, the attempt stayed. With a queue of 1.5 ms and the fault at 8 s,
leaving took 13 s and then 7.5 s: at 4 Mbit/s that queue is two packets, and pings were lost more often than delayed. So losses on a path that has collapsed now count too.

`few-spares` all at once took 1.23, and `mixed-destinations` 1.19, as with the old rule. `drain-500` lost no attempt at a load of 80.

**The simulator missed a starved machine.** In one `drain-2000` whose cores were taken away for 400 s in all, the rule left 26 equal destinations, and the drain took 1.60. There an average destination
takes a quarter of its link, so nearly any is "three times slower than the best", and all rests on the queues. My reading, not traced, is that late agents made those. Now a path that carries a quarter of its host's share of a full
uplink is never blamed on its destination. On new seeds (2001 to 2040) that moved `slow-destination` from 1.476 to 1.517, against 5.32 with the old rule, and left `uneven` at 1.219, against 1.211.
`drain-2000` at 2 ms, on that seed and a machine that was not starved, then took 1.09 and lost no attempt. Confined to 12 cores it took 2.2 and lost none. That was not tried without the change, and stolen cores were not tried again.

**Equal destinations are still left now and then.** On those seeds no fleet of `equal`, `far` or `devices` lost an attempt, where the old rule lost 8 in 4. But `busy` seed 2006 lost 33, where the old rule lost 3. Its attempts moved between
hosts behind one full uplink. With the change above it loses 9; and now that a host of the same rack must be four times as fast, 6. `tenants` went from 9 to 2, against none.

Beside tenants, the rule also fires where no host was made slow. At 5391a543, all 13 attempts that [six runs](../docs/results.md#drains) of `cubic-4` and `bbr-4` lost were withdrawn because a host "receives slowly".
Eleven were in the three runs that had 33 to 163 s stolen, and two in a quiet one. Whether leaving helped or hurt those drains was not measured.

## Comparing rates of the same time

We printed what the planner knew at each withdrawal. In `busy` seed 2006 the host had taken 1.6 MB/s and the best 10.8, but that was a peak from another moment: the average byte was then arriving at 4.5.
In a real `bbr-4` the three figures were 27, 73 and 42. **The rule set a rate under the present load against the best of all time**, which no other host would have reached either.

A host is now compared with the usual rate: the mean of all hosts' reports, weighted by their bytes. Old reports fade as bytes arrive, and not with time. So a lone VM's fall to a trickle is still measured against
what went before it, and hosts that get little hardly move the mean. The factors are unchanged. The study has a new shape, `starved`, which stops every agent for 20 to 70% of the time.

Seeds 2001 to 2040, as above. 015cda3f has the switches. `equal` and `devices` are the same in every row, and lose nothing.

| | `busy` | `tenants` | `starved` | `uneven` | `slow-destination` |
| --- | --- | --- | --- | --- | --- |
| Against the best | 1.089; 8 (1) | 1.068; 5 (2) | 1.430; 20 (5) | 1.196; 166 | 1.625; 72 |
| Against the usual rate, of about 2 s of bytes; but "has kept up" still goes by the best | 1.089; 8 (1) | 1.075; 0 | 1.433; 12 (4) | 1.202; 161 | 1.628; 71 |
| Both by the usual rate | 1.089; 8 (1) | 1.075; 0 | 1.433; 9 (3) | 1.209; 156 | 1.628; 71 |
| That, and only findings of the last 5 s count | 1.089; 8 (1) | 1.075; 0 | 1.432; 6 (3) | 1.213; 153 | 1.628; 71 |
| **Both, of about 6 s of bytes** | **1.089; 0** | **1.075; 0** | **1.433; 9 (3)** | **1.209; 156** | **1.628; 71** |

- **Seed 2006 is near the edge**: it passes with one memory and not with the other.
- **On seeds that played no part in the choice** (3001 to 3040), `tenants` lost 19 attempts and not 30, and `starved` 1 and not 5. `busy` and `equal` lost none either way, and no mean moved by over 0.01.
- **It costs** 1% on `uneven`, whose worst fleet went from 1.66 to 1.81, and 0.7% on `tenants`, whose worst went from 1.93 to 2.43. So some of those withdrawals had helped.
- To act only on a finding that the very last report confirmed made `slow-destination` 1.70: a slow host that is not being served confirms nothing.

The real runs had the fourth row's rule, and [a trial in placement](feeding-slow-devices.md#uneven-destinations) too, so **the rule that was kept has no real run of its own here**. `slow-destination` took 1.77, as before.
`mixed-destinations` took 1.31, against 1.20 with neither change, in one run each. Its thin hosts took a seventh of the usual rate, far from any threshold, so we suspect the other two changes and left both out.

**It is not cured.** One of two runs of `bbr-4` still left two hosts, which for one to two seconds had taken a fifth of the usual rate. For that long such a host cannot be told from one whose link has turned slow.
More patience would tell them apart, but `slow-destination` has only 1.3 s to spare. The next thing to try is for a destination to report its own tenants' traffic, and to be given more patience while it has any.

## What it does not see

- A lone path whose bottleneck has under 2 ms of queue, unless it has fallen sixteenfold. Losses do not say where they happen. The simulator drops nothing, so its fleets with short queues are the worst of `uneven`: 2.0, where the old rule had 1.1.
- A slow host in a fleet where no host has yet received more, and no capacity is declared.
- A controller in the source's own rack does not meet the uplink's queue, which then looks like the destinations'. The credit for uplinks and the threefold fall are what guard against that.
- A device that is slow over its initial state, which has no rate. One that takes nothing at all is [hung](hung-devices.md).
