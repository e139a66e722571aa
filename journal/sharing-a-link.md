# Each agent paces its own link

The window described here has been replaced; [real-networks.md](real-networks.md) says why.

## The problem

A drain must keep the busiest link full, and a pause must cross that same link in a few milliseconds. The links are
plain FIFO queues, 20 to 180 ms deep, and no host is told where its bottleneck is. Two more things follow from the
floor. In `drain.toml` one host holds 40 of its rack's 108 VMs, and needs its whole 400 Mbit/s from the first second,
while an even split of the uplink gives it 240: on paper, that alone costs 1.23 times the floor. And state that is
sent early gets dirty again, so sending to everyone at once sends more.

## What we built

A source keeps a window for each destination (`src/transport/scheduling/path.h`), counted end to end by `Received` frames. It is
FAST TCP's rule: keep a set number of bytes, the *share*, queued at the bottleneck, wherever that is. Flows that meet
at one queue then get rates in proportion to their shares. A controller tells each draining host a weight, its bytes
left over the most that any host has left, and the share is 96 KiB times that. So the hosts of a rack finish
together without anybody knowing the uplink's capacity. In one run of `drain-2000.toml`, the ten hosts of the busiest
rack, with 16 to 48 VMs each, finished between 44.4 and 44.6 s.

## Against leaving it to TCP

The rival keeps the same order and the same two destinations at a time, with a fixed window of 512 KiB, so that the
kernel's algorithm sets the rates. It is `--kernel-window` in commit `128f90b`, removed in `aa0e005`. Seeds 11, 12
and 13; the three ran side by side on a shared 32-core machine.

| Workload | Rates set by | Drain over floor | Median pause, ms | p99 pause, ms | CPU s/GiB |
| --- | --- | --- | --- | --- | --- |
| `drain` | our windows | 1.13, 1.12, 1.11 | 13, 14, 14 | 20, 21, 24 | 14, 14, 14 |
| | BBR | 1.26, 1.34, 1.23 | 61, 75, 56 | 256, 256, 189 | 17, 18, 16 |
| | Cubic | 1.45, 1.47, 1.33 | 63, 67, 63 | 256, 258, 256 | 17, 20, 19 |
| `deep-queues` | our windows | 1.10, 1.09, 1.09 | 12, 11, 12 | 21, 16, 18 | 18, 15, 16 |
| | BBR | 1.13, 1.13, 1.12 | 35, 32, 32 | 204, 251, 168 | 14, 13, 13 |
| | Cubic | 1.15, 1.12, 1.15 | 122, 109, 159 | 278, 265, 288 | 12, 11, 11 |

The rival is not tuned, and a smaller fixed window would shorten its pauses; but no fixed size suits both 30 Mbit/s and
25 Gbit/s, and none can share an uplink by weight. Our windows cost CPU on slow paths, up to half as much again,
because short queues mean small chunks.

## What went wrong on the way

Figures here are single runs on a busy machine, of the files in `workloads/shapes/`, which we wrote once the public
workloads had met their targets. They found more than those did.

- **A share in bytes is not enough.** On 30 Mbit/s links a pause's first burst overflowed the queue, and one pause took
  254 ms. Every window now also has a ceiling in time: 7 to 9 ms, by weight. `thin-links` went from 1.25 to 1.09 times
  the floor, and its longest pause to 62 ms.
- **The shortest round trip is not the distance.** A link that is dialled while queues stand would take them for
  distance and add its share on top. Inside a site we therefore cap the distance at 0.5 ms. The simulator then showed
  far hosts with no `--site` crawling at 400 KB/s, so a long delay that never varies counts as distance after all.
- **A wait for a core looks like a queue.** With the fleet confined to four cores, windows shrank to their smallest
  chunks, which cost more CPU still. The kernel's own round trip tells the two apart: `drain` on four cores went from
  1.31 to 1.22. Pauses on starved hosts got a little longer (p99 48 to 53 ms).
- **How many destinations at once.** Two is enough when the source's side is the bottleneck, and three sends more
  ([sending-less.md](sending-less.md)). One fast source and sixteen slow destinations need sixteen. We first widened
  when a ping on an idle link met under 1 ms of queue. A busy agent's own delays were 1 to 5 ms, and `fan-out` swung
  between 1.5 and 3.7. Now an idle path's ping is compared with the queue that the served paths meet.
- **We then blamed the windows for the wrong thing.** `fan-out` stayed at 1.6, and the profile of an earlier, narrower
  run had shown the agent at 44% of a core. But sixteen slow paths each use one channel, all on the agent's thread.
  Moving a busy host's chunks to worker threads gave 1.23, for half as much CPU again.

## Half the queue

The share of 96 KiB and the slack of 2 ms dated from when every chunk was an event. Once windows were refilled in bursts
([short-of-cores.md](short-of-cores.md)) we tried 48 KiB and 1 ms, which also halves the ceilings. The larger pair is
the default of commit `04c2223`. Single runs, mostly three side by side on 20 cores; a * marks another seed.

| Workload | Over floor: 96 KiB, 2 ms | 48 KiB, 1 ms | Pause p99, ms: 96 KiB | 48 KiB |
| --- | --- | --- | --- | --- |
| `drain` | 1.093 | 1.093 | 17 | 12 |
| `drain-2000` | 1.102 | 1.097 | 32 | 22 |
| `deep-queues` | 1.091 | 1.085 | 20 | 10 |
| `shallow-queues` | 1.23* | 1.16 | 23* | 14 |
| `busy-guests` | 1.86 | 1.39 | 255 | 43 |
| `heavy-stops` | 2.06* | 1.75 | 177* | 268 |
| `fan-out` | 1.20 | 1.27 | 16 | 11 |
| `giant` | 1.16 | 1.21 | 4.6 | 4.6 |

We expected to pay for shorter pauses with drain time, and mostly did not: every step of taking the right of way is a
multiple of the slack, and got twice as quick. It costs 9% more CPU on `drain-2000`. The last two rows are fast paths,
where a worker thread's wait for a core cannot be told from a queue. They now get twice the slack, though `giant` varies
too much with the state of the machine's memory (1.19 to 1.21 since) to show that this helped.

## Crowds

A window was never less than one chunk, so 100 sources overflowed one 200 Mbit/s destination, and `crowd` had pauses of
230 to 268 ms: one lost packet each. A smaller window is now kept by resting between chunks, for up to 15 round trips.
Its p99 went to 29 ms, at the same 1.08 times the floor. That makes us even meeker towards a queue that is not ours, so
one of twice the ceiling that stands for 4 s is taken for distance.

## What is left

With 3 ms queues (`shallow-queues`) the queue overflows before the shares can tell, so hosts split an uplink too evenly.
Other traffic that keeps between one and two ceilings queued, 5 to 9 ms, would starve us; the tenants in the workloads
send at a constant rate and do not.

`fan-out` depends on the source's cores. At a load average near 115, with priority for the fleet, it took 1.23 and 1.25 (1.21
twice on `1060198`, in turn), though one earlier run took 1.71. Without priority, and beside a second fleet, it took 1.34, 1.74
and 1.57. Moving chunks to workers from 75 MiB/s rather than 150 did not help: 1.37, 1.53 and 1.66.

## The queue on the way back

A round trip cannot tell which way its queue lies. In the simulator, a host that was receiving at the full rate of a
50 Mbit/s link met 2 to 4 ms on each answer, backed off, and sent 0.6 MB/s of a possible 6. Each answer now carries the
destination's clock, and what it took beyond the quickest answer counts as distance. That needs no common time, and an
allowance of 200 parts in a million keeps drift from passing for a queue. It misses a queue that has stood since the
link began.

On real drains it made no difference, even with uplinks that were full both ways: 1.094 and 1.102 times the floor,
against 1.094 and 1.098 (single runs, seed 941). There both directions have about as much to send, and back off alike.
