# Emulating delay, loss and tenants

**The problem.** Every drain had been measured on links with no delay and no other TCP. The runner needed round trips,
jitter, loss and competing flows, at up to 40 Gbit/s, on a kernel that has no netem.

**The choice.** An `NFQUEUE` rule in each rack's router hands packets to `baton-delay` just before the link to their
receiver. Every packet between two nodes passes exactly one such link, so none is delayed twice. The kernel keeps the
packet and sends its id, and one verdict releases all that are due. Each link has its own queue, so that jitter on one
does not hold up another, and one process serves the links of a rack up to 3 Gbit/s in all.

## Plain TCP through it

One run each, over 3 s, on 32 cores that were also compiling. The flows are the runner's own tenants. The rate includes
headers. The round trip is that of one byte on the idle path: the least, the median and the 99th of 100.

| Links, Mbit/s | Asked for | Flows from each source | Round trip, ms | Carried, Mbit/s | Cores in `baton-delay`; in the tenants |
| --- | --- | --- | --- | --- | --- |
| 30 | 20 ms, jitter 2 | 1 Cubic | 20.37, 21.27, 22.16 | 30 | 0.16; 0.01 |
| 1,500 | 2 ms, jitter 0.5 | 1 Cubic | 2.23, 2.46, 2.70 | 1,500 | 0.43; 0.04 |
| 1,500 | 20 ms, jitter 2 | 4 Cubic | 20.33, 21.27, 22.21 | 1,500 | 0.31; 0.05 |
| 1,500 | 2 ms, 0.1% loss | 1 BBR | 2.19, 2.22, 2.39 | 1,499 | 0.42; 0.04 |
| 1,500 | 20 ms, 0.1% loss | 1 Cubic | 20.27, 20.34, 20.47 | 811 | 0.20; 0.03 |
| 10,000 | 2 ms, jitter 0.5 | 4 Cubic | 2.25, 2.47, 2.71 | 10,000 | 0.71; 0.27 |
| 10,000 | 2 ms, jitter 0.5 | 4 BBR | 2.33, 2.57, 2.84 | 9,995 | 0.86; 0.30 |
| 80 of 250, behind 8 uplinks of 800, as in `drain-2000` | 2 ms, jitter 0.5 | 1 BBR | 2.17, 2.48, 2.79 | 6,400 | 4.5; 1.2 |
| The same | 2 ms, jitter 0.5 | 4 Cubic | 2.21, 2.47, 2.74 | 6,398 | 8.3; 1.8 |
| 4 of 25,000, behind 40,000 | 2 ms | 4 Cubic | 2.19, 2.23, 2.46 | 39,342 | 4.1; 1.2 |

So a round trip is 0.2 to 0.35 ms longer than asked: that is the time to wake the processes. The cores include the
kernel's TCP work for the packets that a process releases.

**A wrong guess.** We first let a process handle packets every 25 µs, for precision. On `drain-2000`'s links that took
7.6 and 12.2 cores. At 100 µs it takes 4.5 and 8.3, and the idle round trips are no longer.

## What `loss` really is

Each packet that the kernel carries is dropped with that chance. With segmentation offload, one such packet stands for
up to 45 frames, and they are lost together. So the share of frames lost is right on average: at 0.1%, the two flows
above retransmitted 0.073 and 0.068% of their segments. But a fast flow meets up to
45 times fewer loss events than if frames were lost one by one, which flatters Cubic. Acknowledgments and control
messages are single frames, and meet the full rate. We did not try turning offload off, which would multiply the number
of packets by as much.

## Tenants

One process holds both ends of every flow. Senders `sendfile` from one page-cache file, and receivers discard with
`MSG_TRUNC`, so no byte is copied. Goodput is the receivers' `tcpi_bytes_received`, sampled ten times a second.

## Two attempts at a cheaper delay

In a profile of `drain-500` on six cores, `baton-delay` had 15% of the samples, and two thirds of those fell just after
a switch of tasks. So we guessed that most of its cost is waking up. Each row is one run of plain Cubic on that fleet
with 210 VMs, on six cores of a busy machine. The round trip is that of one byte from a controller to a destination
during the copy: the median and the 90th percentile.

| Design | Cores | Switches a second | Round trip, ms | Time, s |
| --- | --- | --- | --- | --- |
| As it is: a process for each of the six racks | 1.02 | 23,500 | 2.64, 2.95 | 22.0 |
| While it holds packets, wake only once a round, and never for an arrival | 1.16 | 28,800 | 2.68, 2.96 | 22.2 |
| Two processes, with three racks each | 0.72 | 7,700 | 2.94, 4.01 | 22.3 |
| One process for all racks | 0.61 | 2,400 | 96, 119 | 27.0 |

The guess was wrong: with a tenth of the switches, 0.6 of the cost remains. That is presumably the kernel's work for each
packet, much of which would be done somewhere anyway. Sharing a process saves the rest only by making packets wait for
each other, which changes the network that is being measured. We left it as it is.

## A sender's own queue, and a stock kernel

A host's own interface used to drop at `queue_ms`, like a switch's port. Real Linux holds its senders back instead, and a
local drop stalls TCP for 200 ms. That interface now holds at least 100 ms.

Refusing BBR to a program is not enough to imitate Debian 12's kernel. Where the machine's default is BBR, as on ours, a
socket whose request is refused keeps it. So the preloaded library also sets Cubic on each new socket.
