# Leaving congestion to the kernel

## The problem

We had written two delay-based congestion controllers. The first ([sharing-a-link](sharing-a-link.md)) starved beside any
delay. The second ([real-networks](real-networks.md)) cost too much processor time, and aimed at a queue longer than most
switches have. With queues of 1 to 3 ms it lost packets inside pauses, and a drain took 1.2 to 3 times its floor where plain
TCP took 1.1.

Figures below are drain time over the floor / pause p99 in ms / attempts lost. The design was made in commit 00dfcc2, and ported
later. All figures before ["The port"](#the-port) are from that commit or its drafts, and each is one run on a busy 32-core virtual machine
unless it says otherwise.

## The options

Commit 6f09a853 holds the code of the four that lost, in `journal/transports-that-lost/`.

| Design | File | What happened |
| --- | --- | --- |
| The prototype: Cubic, a bound on what is in flight, a pace for each host, and a hold on the rack during a pause | The ten patches | Won most rows. But no VM moved on `busy-links`, `faults` took 4.8, and `few-spares` all at once took 2.3 |
| Rates just under the rack's measured capacity | `rates-under-capacity.diff` | 1.34 to 1.36 on `short-queues`, with 8 to 11 attempts lost |
| Turns, for just enough hosts to fill the uplink | `turns.diff` | 1.20 on five cores, but receivers stand idle |
| The prototype, paced in bursts | `bursts.diff` | Gained 0.03 to 0.05 on five cores |
| **One window, of rate times round trip** | | Chosen |

The prototype has three controls: a bound, a pace and a hold. We noticed that one window does the work of all three. A FIFO
queue serves senders in proportion to what they have in flight. If each host's window is its share of the rate, times the round
trip and a short queue, then the shares are kept and the queue is short. So there is nothing to hold back for a pause. And unlike
a pace, a window that grows while there is no queue wastes nothing when a share is wrong, which was why the prototype was slow
under faults. [src/transport/README.md](../src/transport/README.md) has the model.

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

| Without | Case | Without it | With it |
| --- | --- | --- | --- |
| The window | `deep-queues` | 1.23 / 256 / 10 | 1.09 / 51 / 0 |
| The rack's shares | `drain` | 1.14 / 62 | 1.15 / 27 |
| `TCP_TX_DELAY` | `busy-links`, with BBR and Cubic tenants | 7.4 and 2.2 | 1.1 to 1.5 |
| BBR on long paths | `real-network` at 20 ms | 2.67 | 1.13 to 1.36 |
| Spare channels | `short-queues` at 0.7 ms, stock kernel | 1.20 / 255 / 3 | 1.12 / 169 / 0 |
| A hold on the destination's other sources | `few-spares` at 0.7 ms | p99 118 | p99 96 |
| A second destination | `drain`; `few-spares` | 1.25; 1.33 | 1.13; 1.17 |

Padding that took an idle path through slow start before a pause gained nothing (p99 43 with it and 41 without), and is gone.

## The main number in 00dfcc2

`drain-2000` at 2 ms, on a quiet 32-core machine, in turn. That machine is short of processors for this workload.

| | Three seeds | Waited for a real core, s |
| --- | --- | --- |
| The prototype | 1.44 / 136 / 34; 1.27 / 90 / 6; 1.30 / 126 / 33 | 64, 2, 3 |
| Two destinations at a time | 1.32 / 81 / 5; 1.22 / 84 / 0; 1.32 / 90 / 1 | 142, 15, 77 for these three rows together |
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

## The port

By then main had its own fixes for several of the same problems. Where the two collided:

| Problem | 00dfcc2 | Main | Kept |
| --- | --- | --- | --- |
| Clearing a destination's link for a pause | Withhold other sources' `Received` for up to 100 ms | `Quiet`, answered by `Quieted` before the guest stops | Main's, now also asked for on a lossy path. Only it can tell when the link is clear, which `grant-waits-behind-an-earlier-window` needs, and a window that waits for `Received` looks like a stalled channel. `host/switchovers.h` has all of it |
| Dialling | One at a time, 312 ms each | Every address of a name, at once | One at a time, but for 100 ms, and none waits over 1 s. Redials of a dead peer come every 250 ms, and would have filled 00dfcc2's queue |
| Emptying the source's path before a pause | From the request for a turn until the last state | | For a tick or two at each step. A long line of turns would have stopped the other VMs on that path |
| Telling peers apart | Flags in `Ping` | Flags in `Ping` | The protocol version, now 3 |
| A lower bound on a drain's time left | Deleted | Mended | Main's |

Three things went wrong in the port:

- **A cap let a whole small VM through.** It is charged after each chunk, and on a fast path the window now allows a chunk of 1 MiB at once.
  A chunk is now at most 250 ms of the cap; with 50 ms, the link looked too slow for a large pause. `slow-link-is-taken-for-a-lost-host` found it, since its VM had gone before the link became slow.
- **A guest ran out of throttle** on rounds that only shortened a pause which already fitted, and then outwrote its link again. Such a round now
  needs three times its length left in the allowance.
- **Dials to a busy destination timed out** after 2 s, two or three in some runs of `drain-2000`. One whose TCP has connected now gets 5 s.

On a quiet 32-core machine, `drain-2000` at 2 ms, seeds 8101 to 8103, with five cores set aside for the control plane. The last two rows ran in turn, and the first 15 minutes before them.

| | Three seeds | API p99, ms | The store's CPU, s |
| --- | --- | --- | --- |
| Before the port | 1.58 / 106 / 56; 1.55 / 107 / 56; 1.59 / 118 / 61 | 348, 334, 285 | |
| The port | 1.52 / 95 / 3; 1.30 / 83 / 3; 1.28 / 80 / 5 | 664, 347, 401 | 102, 87, 85 |
| With store batches that fill for 40 ms and not 10, and the control plane at nice -5 | 1.35 / 82 / 2; 1.27 / 69 / 0; 1.31 / 86 / 0 | 264, 230, 283 | 65, 63, 61 |

The longer batches are kept, but only once a batch has several transactions. The priority is not: it helps only where hosts and controllers share cores.

### Why the port takes 1.3 and not 1.15

The hosts are short of processors. 00dfcc2's runner gave them all 32 cores, and this one gives them 27. They and their VMs use about 960 s, and by the
profile below the emulated delay about 280 more, of the 1,300 s that 27 cores have in such a drain. For 1.12 the two must use about a sixth less. `drain-500`, which has cores to spare, takes 1.14.

In a profile of `drain-500`, the agents have 37% of all samples, the emulated delay 16% and the VMs 11%. Encryption is a sixth of an agent's time. The rest is
spread over wakes, system calls and packets, with nothing else over a fifth. Two small parts were needless, and are gone: reading the run queue's wait
at every wake (3.8% of an agent) and pushing every socket every 10 ms outside a pause (2.5%).

We then ran four `drain-500`s at once, on seven cores each, with three seeds. That was too starved, and which cores a run got mattered more than its settings.
None of these is kept, and none is disproved. Commit 4416a66d has their switches.

| Variant | Drain over floor | Pause p99, ms | CPU s a GiB |
| --- | --- | --- | --- |
| As it is | 1.76, 1.44, 1.46 | 119, 122, 131 | 35, 28, 28 |
| Always one destination | 1.67, 1.45, 1.53 | 103, 139, 127 | 34, 28, 29 |
| That, with a queue of 3 ms | 1.68, 1.49, 1.32 | 86, 117, 72 | 36, 29, 26 |
| That, with chunks of 64 KiB instead | 1.67, 1.38, 1.50 | 125, 111, 110 | 34, 26, 29 |
| That, without the kernel's pacing instead | 1.53, 1.40, 1.41 | 134, 107, 128 | 30, 28, 27 |
| Five of a rack's ten hosts at a time, for 500 ms | 1.64, 1.35, 1.56 | 110, 93, 117 | 31, 27, 29 |
| That, with a queue of 3 ms | 1.59, 1.50, 1.43 | 116, 104, 98 | 32, 29, 28 |
| Five at a time, one destination, 64 KiB and 4 ms | 1.61, 1.47, 1.37 | 119, 110, 63 | 32, 30, 26 |

The shorter queue and no pacing are worth trying at full size first.

### Where a slow pause goes

Means in ms, over the port's three runs of `drain-2000`.

| Pauses | Stop and check | Until `Finish` arrives | Until the source gives up | Until the grant arrives |
| --- | --- | --- | --- | --- |
| The middle fifth | 1 | 6 | 5 | 5 |
| Around the 90th percentile | 1 | 14 | 14 | 13 |
| The slowest 2% | 1 | 22 | 50 | 16 |

The second and fourth steps each cross the uplink's queue once. It is up to 15 ms long, not the 6 that the window aims at, so those two alone nearly use up a target of 40.
The third is the last state, and is one to three round trips longer in the slowest pauses, most of which are small VMs. Rounds stopped once the rest
would take half a round trip at the predicted rate, or about 100 KiB. Our guess is that a connection which has been idle needs several round trips for that, so 2a085d99 let rounds go on
down to 16 KiB for as long as they shrink. That gained nothing that two runs could show (below), and
`Starvation.ABusyGuestMovesBesideATenantsQueueThoughItHasLostAPause` failed with it. It is reverted; the figures for e300b683 below include it.

### Tenants behind a shared uplink

With one tenant flow on each of three hosts behind one uplink, the tenants kept 0.29 to 0.41 of their rate. A host offered them room, another host's migrations took it, and
the first concluded that its tenants did not want it. A host now also remembers what its tenants had, and lets that fade ten times more slowly while they are crowded.
While they have under half of it, it slows down until it takes only the other half. They then kept 0.51 to 0.54, and the drain took 1.07 to 1.14 (three seeds, on a busy machine).
The cost: tenants who really cut their demand by over half look the same, and hold a host to half of their old rate until the memory has faded, which can take a minute or more.

### Before and after

e300b683 against the code before the port, in turn, on a quiet 32-core machine, with three seeds. **The seven cases ran at the same time and used up the
processors**, which was a mistake: `real-network` takes 1.08 by itself. So the rows compare the two versions on starved hosts, and say nothing about the targets.

| Case | Before: drain over floor | Pause p99, ms | Attempts lost | After: drain over floor | Pause p99, ms | Attempts lost | Tenants kept, after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `short-queues` | 1.47, 1.36, 1.37 | 223 to 252 | 1, 3, 1 | 1.43, 1.37, 1.36 | 121 to 163 | 4, 0, 0 | |
| `few-spares` | 2.66, 2.80, 2.48 | 247 to 251 | 1, 2, 4 | 2.43, 2.29, 2.11 | 99 to 121 | 0, 1, 0 | |
| `busy-links` | 2.03, 2.12, 1.78 | 90 to 102 | 0 | 1.51, 1.50, 1.34 | 82 to 111 | 0 | 0.66 to 0.69 |
| `real-network` | 2.78, 2.70, 2.78 | 77 to 87 | 0 | 3.00, 2.94, 2.71 | 28 to 30 | 0 | |
| The same, 4 Cubic tenants | 1.59, 1.60, 1.61 | 84 to 109 | 0, 0, 1 | 1.53, 1.53, 1.39 | 79 to 122 | 0 | 0.61 to 0.63 |
| The same, 4 BBR tenants | 2.41, 2.32, 2.44 | 137 to 236 | 2, 1, 4 | 2.15, 2.12, 2.18 | 129 to 207 | 0 | 0.74 to 0.76 |
| One tenant flow behind an uplink | 1.35, 1.28, 1.02 | 71 to 116 | 0 | 1.43, 1.47, 1.45 | 43 to 57 | 0 | 0.63 to 0.64 |

`drain-2000` at 2 ms ran by itself at e300b683, on seeds 8101 and 8102: 1.22 / 64 / 0 and 1.26 / 85 / 0, with an API p99 of 203 and 290 ms. The machine's cores were
taken away for up to 40 s in each. Other work had landed since the table above, so the gain from 1.35 and 1.27 is not all the transport's.

### Against the last version

`drain-2000` at 2 ms, on seeds 8151 to 8153, in turn on a quiet 32-core machine. 63bace47 still has 2a085d99.

| | Three seeds | The cores waited for the machine's host, s |
| --- | --- | --- |
| d02db4e4 | 1.74 / 159 / 361; 1.45 / 136 / 44; 1.60 / 156 / 122 | 48, 2, 37 |
| 63bace47 | 1.26 / 63 / 0; 1.39 / 73 / 8; 1.25 / 75 / 0 | 29, 4, 1 |

The third run of d02db4e4 does not count, since one pause took 304 ms. The others kept every promise. The API's p99 went from 4 to 10 s to
between 161 and 184 ms. Each commit ran under its own runner, and [the new runner](measuring-a-drain-fairly.md) alone accounts for most of that,
and for part of the shorter pauses.

**Open.** Redirection sometimes withdraws about four attempts between equal hosts that are short of processors, on `short-queues` and on `drain-2000` ([now rarer](drain-scheduling.md#redirections-between-equal-hosts)). The two `short-queues-…`
reproductions and `many-device-processes-…` passed, but were not run the twenty times that would show a fix.
