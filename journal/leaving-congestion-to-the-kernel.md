# Leaving congestion to the kernel

## The problem

We had written two delay-based congestion controllers. The first ([sharing-a-link](sharing-a-link.md)) starved beside any
delay. The second ([real-networks](real-networks.md)) cost too much processor time, and aimed at a queue longer than most
switches have. With queues of 1 to 3 ms it lost packets inside pauses, and a drain took 1.2 to 3 times its floor where plain
TCP took 1.1.

Figures below are drain time over the floor / pause p99 in ms / attempts lost. Unless it says otherwise, each is one run on a
32-core virtual machine that was busy with other work. [The results](../docs/results.md) have the table.

## The options

The merge 4a0b553 holds the four that were tried first. None of their code is in the tree after it.

| Design | Commit | What happened |
| --- | --- | --- |
| The prototype: Cubic, a bound on what is in flight, a pace for each host, and a hold on the rack during a pause | 79000c2 | Won most rows. But no VM moved on `busy-links`, `faults` took 4.8, and `few-spares` all at once took 2.3 |
| Rates just under the rack's measured capacity | 625c5fe | 1.34 to 1.36 on `short-queues`, with 8 to 11 attempts lost |
| Turns, for just enough hosts to fill the uplink | 5127883 | 1.20 on five cores, but receivers stand idle |
| The prototype, paced in bursts | b7ed1bd | Gained 0.03 to 0.05 on five cores |
| **One window, of rate times round trip** | df2dc74 | Chosen |

The prototype has three controls: a bound, a pace and a hold. We noticed that one window does the work of all three. A FIFO
queue serves senders in proportion to what they have in flight. If each host's window is its share of the rate, times the round
trip and a short queue, then the shares are kept and the queue is short. So there is nothing to hold back for a pause. And unlike
a pace, a window that grows while there is no queue wastes nothing when a share is wrong, which was why the prototype was slow
under faults. [transport.md](../docs/transport.md#sharing-the-network) has the model.

## Why the prototype starved

We guessed, as its authors did, that its bound allowed nothing for a queue that was not its own. That was half of it. With a
large window we still had 5 Mbit/s on each connection. **The kernel's small-queue limit** lets a socket have only about a
millisecond of its own rate in the local interface's queue. Behind 20 ms of tenants' packets, a slow socket therefore stays
slow, whatever its congestion window. `TCP_TX_DELAY` raises that limit, and we set it only while tenants share the interface.

The other half is that TCP shares by connection. The interface's byte counter says how much the tenants have, so a host adds
connections until it has as much. No delay is interpreted.

**Leaving tenants their part** took two tries. The first remembered the most that they had lately sent, and left them 0.45 of
that. A reviewer's tests showed that this memory faded precisely while we crowded them out: they kept 0.17 to 0.36 in the
simulator. The second leaves them room to grow by a quarter and watches whether they take it. They then kept 0.46 to 0.59. Its
first version never lifted the limit while the tenants grew, so the host stopped adding connections: `bbr-4` took 2.54, and 1.37
once that was mended.

## What happens without each part

The switches for these runs are in eef69e0.

| Without | Case | Without it | With it |
| --- | --- | --- | --- |
| The window | `deep-queues` | 1.23 / 256 / 10 | 1.09 / 51 / 0 |
| The rack's shares | `drain` | 1.14 / 62 | 1.15 / 27 |
| `TCP_TX_DELAY` | `busy-links`, with BBR and Cubic tenants | 7.4 and 2.2 | 1.1 to 1.5 |
| BBR on long paths | `real-network` at 20 ms | 2.67 | 1.13 to 1.36 |
| Spare channels | `short-queues` at 0.7 ms, stock kernel | 1.20 / 255 / 3 | 1.12 / 169 / 0 |
| The destination's hold | `few-spares` at 0.7 ms | p99 118 | p99 96 |
| A second destination | `drain`; `few-spares` | 1.25; 1.33 | 1.13; 1.17 |
@ABLATIONS@
Padding that took an idle path through slow start before a pause gained nothing (p99 43 with it and 41 without), and is gone.

## The main number

`drain-2000` at 2 ms, on a quiet 32-core machine, in turn. That machine is short of processors for this workload.

| | Three seeds | Waited for a real core, s |
| --- | --- | --- |
| The prototype | 1.44 / 136 / 34; 1.27 / 90 / 6; 1.30 / 126 / 33 | 64, 2, 3 |
| 777d7fb, two destinations at a time | 1.32 / 81 / 5; 1.22 / 84 / 0; 1.32 / 90 / 1 | 142, 15, 77 for these three rows together |
| One at a time | 1.17 / 55 / 0; 1.21 / 54 / 0; 1.18 / 57 / 0 | |
| One, with a queue of 8 ms and chunks of 64 KiB | 1.18 / 54 / 0; 1.22 / 72 / 0; 1.15 / 55 / 0 | |

Each host there has 80 Mbit/s, so its window is two or three chunks. Split between two destinations, every chunk wakes both hosts
by itself: 26 processor seconds a GiB against 23. But hosts that have processors to spare lose a tenth with one destination, since
their link idles whenever that destination is busy. We first chose by the host's rate alone, and two simulated drains on slow links
became slower. So a host serves one only if it is slow and its agent has also been waiting for a processor. The last row gains too
little to justify a longer queue everywhere.

Two of the reasons for lost attempts and long pauses were not in the transport at all:

- **The agent took waiting on the run queue for a stolen core**, postponed pauses, and cut their budget to a third. A pause has
  real-time priority and does not wait there. The kernel reports that wait, and it is now subtracted.
- **The instrument.** Thousands of processes appended to one history file, and whichever was preempted in its write stopped all
  the others: 6,400 writes took over 3 ms in one run of `drain-500`, 81 s in all, some of them inside pauses.

## What the simulator found

Every one was an easy VM that took over 6 s.

| Seeds | Cause |
| --- | --- |
| 95015734, 95201769, 95307257, 95417258, 95425434 | Padding that never ended; hosts that stopped for a reservation although a cap left the network idle; reservations that each measured what the last had left; a stopped host's pings, which swelled a window; two reservations, which doubled a queue |
| 95505342, 95534883, 97008946, 97012042 | A reservation was measured only once a queue had formed. Under a cap none forms, so the host sent padding until the deadline |
| 95501437, 95546692 | An overdue attempt that could never end kept every reservation of its host waiting. We could not reproduce this in a directed test |

## Wrong guesses

- That pauses at 20 ms were long because of loss. They had met BBR's slowdown, which comes every 10 s, or a channel that was still
  in slow start.
- That a rack's share could apply from the first report. A host's first second says little, and the shares then held everyone at it.
- That a ping's round trip is the network's. A stopped host answers late, and the window grew by seconds.
