# Draining on a network with delay and other traffic

This transport has been [replaced](leaving-congestion-to-the-kernel.md).

## The problem

On the network that we had built for it, a drain took 1.1 times its floor. With a round trip of 2 ms it took 3.2 times,
with 5 ms nothing moved, and beside one tenant's TCP flow it did not finish. The window of
[sharing-a-link](sharing-a-link.md) gave way to all delay beyond a millisecond, whoever had caused it.

## Why the first design looked right for so long

- **We built the test network and the transport together.** That network had no delay, and its only other traffic was UDP
  at a constant rate. Every queue in it was ours, so "delay means that we are sending too fast" was true by construction.
- **Each failure got a patch that fitted it.** A cap on the distance inside a site, a rule for delay that never varies, a
  rule for a queue that stands for 4 s, and `--slack` each explained one run. None said how to tell whose queue it is.
- **The warning was read as a matter of tuning.** On 52 machines at 2 to 3 ms a drain took 76 s, and 22 s with
  `--slack 3ms`. We documented the flag.
- **The simulator agreed with the code.** It gave every distant host a site of its own, which turned the cap off.

## The two designs

Both leave loss to the kernel, and both take shares and caps from the rack's controller, in proportion to bytes left.

**Paced rates.** Every host but those that will finish last is paced to 1.15 times its share. Nothing limits the queue.
It is `--paced-rates 1` in commit `505368e`, and was removed in `16e5fc5`.

**A limit on the added queue** (`src/transport/scheduling/window.h`). All hosts stop sending at the same moment once a second, which
shows the round trip without any migration in it. Migrations may add a few milliseconds to that, or double it where others
keep a queue. Shares act through how much queue a host may add.

Commit `505368e`, seeds 11 and 12, the two designs in turn on one 8-core virtual machine for each row. Those machines were
near the limit of their cores at 5 Gbit/s, and their own hosts took cores away, so single runs differ by up to a quarter.

| Case | Over floor: limited queue | Paced | Pause p99, ms: limited queue | Paced | Tenants kept: limited queue | Paced |
| --- | --- | --- | --- | --- | --- | --- |
| `real-network` | 1.12, 1.13 | 1.12, 1.17 | 28, 30 | 76, 165 | | |
| 5 ms | 1.11, 1.13 | 1.25, 1.17 | 41, 49 | 181, 178 | | |
| 20 ms | 1.59, 1.24 | 1.27, 1.30 | 104, 79 | 201, 253 | | |
| 0.1% loss | 1.15, 1.11 | 1.12, 1.15 | 44, 31 | 151, 135 | | |
| 1 Cubic flow | 0.79, 0.88 | 0.64, 0.67 | 39, 138 | 89, 74 | 0.32, 0.39 | 0.15, 0.19 |
| 4 Cubic flows | 0.85, 0.91 | 0.90, 0.70 | 69, 64 | 221, 155 | 0.37, 0.42 | 0.41, 0.23 |
| 1 BBR flow | 1.21, 1.17 | 0.73, 0.81 | 62, 102 | 103, 149 | 0.56, 0.54 | 0.27, 0.34 |
| 4 BBR flows | 1.46, 1.45 | 1.11, 1.10 | 113, 132 | 206, 170 | 0.63, 0.63 | 0.52, 0.50 |
| 1 Cubic, declared | 0.85, 0.98 | 0.60, 0.62 | 123, 155 | 103, 116 | 0.36, 0.46 | 0.09, 0.14 |
| 4 Cubic, declared | 0.91, 0.98 | 0.93, 0.75 | 52, 81 | 117, 116 | 0.41, 0.44 | 0.41, 0.29 |
| 1 BBR, declared | 1.54, 1.19 | 0.93, 0.94 | 194, 192 | 148, 216 | 0.56, 0.53 | 0.42, 0.42 |
| 4 BBR, declared | 1.36, 1.26 | 1.08, 1.08 | 258, 156 | 185, 201 | 0.60, 0.58 | 0.50, 0.50 |
| `heavy-stops`, 2 ms | 1.19, 1.21 | 4.58, 4.51 | 184, 227 | 256, 267 | | |
| `busy-guests`, 2 ms | 1.59, 1.71 | 2.32, 2.24, neither counted | 125, 167 | 244, 256 | | |
| `mixed-destinations`, 2 ms | 1.56, 1.53 | 1.49, 1.62 | 98, 125 | 133, 126 | | |
| `drain` | 1.14, 1.13 | 1.15, 1.21 | 29, 23 | 127, 154 | | |
| `deep-queues` | 1.09, 1.09 | 1.09, 1.12 | 12, 19 | 194, 218 | | |

The same commit on a machine with 32 slower cores, seeds 701 to 703, in turn. Its host kept its cores waiting for 67 to 546
core-seconds a pair of runs, and `drain-2000` used all that was left, so that row measures the processors and not the network.

| Case | Over floor: limited queue | Paced | Pause p99, ms: limited queue | Paced | Runs with a pause over budget: limited queue | Paced |
| --- | --- | --- | --- | --- | --- | --- |
| `drain-2000`, 2 ms | 2.31, 1.51, 1.50 | 1.74, 2.00, 2.05 | 602, 217, 196 | 176, 232, 187 | 2 | 2 |
| 20 ms | 1.20, 1.30, 1.35 | 1.54, 1.45, 1.49 | 75, 87, 55 | 192, 198, 169 | 0 | 0 |

We kept the limit on the queue. Its pauses are several times shorter, heavy pauses work at all, and tenants keep a
fair part. Paced rates win beside BBR flows. They had far less tuning, and no rule for leaving tenants their half.

Other ideas that we weighed and did not build:

| Idea | Why not |
| --- | --- |
| A fixed number of connections for each host | No number gives about half against both one flow and four |
| Learn the capacity with an opening burst, and take half of it | It has to crush the tenants to see the capacity, and Cubic takes seconds to recover |
| Have the controller vary the rate, and watch the goodput | Reports come twice a second with a tenth of noise, so it would take most of a short drain |
| Probe without agreeing on the moment | One host of ten does not drain a shared queue. Each would take the others' queue for distance, and add to it |

## What we got wrong on the way

Single runs on those same machines.

- **A slow first ping passed for a varying queue.** It had waited behind the handshake, so a 20 ms path was allowed to
  double, and overflowed its 10 ms queue. Only probes count now.
- **We subtracted the answers' queue from the kernel's round trip,** which does not contain the hosts' part of it. On busy
  hosts every queue then read as empty.
- **The wait for a lost packet passed for a slow host,** and shrank the window far below what the kernel would have
  carried. A sample now has three parts: queued in the network, unsent in the kernel, and waiting in the hosts.
- **We expected Cubic alone to do on a clean long path.** After one overflow it stayed at a quarter of the link for seconds.
  With a BBR channel beside it, drains at 20 ms went from about 1.3 to about 1.25 times the floor.
- **Against BBR the probe shows too little.** A paced sender does not refill the queue that we leave, so the idle round trip
  reads near the bare distance. Doubling the highest of the last four probes, and not the latest, took one flow from 2.35
  to 1.13. Four flows still hold a drain to about two fifths of the uplink. Allowing 2.6 times the round trip, with more
  channels, gave 1.30 and 1.32, but Cubic flows already keep only a third, so we left it.
- **Giving way by delay alone is too slow for a pause.** The others took 100 ms to shrink their windows. Cutting them as
  the reservation is granted, and measuring fewer reservations, took `heavy-stops` from 1.49 to about 1.2.
- **A short retransmission timeout is not free.** An idle connection loses half its congestion window with each timeout,
  and a VM waits for its devices just before its pause. So channels have 50 ms, and only control connections 20. In five
  pairs of runs, 50 ms against 200 undid no pause against eight.
- **Where the queue is on the sending host, the congestion window means nothing.** The kernel lets each connection have a
  few packets in it, so only the number of connections counts. Noticing that took `random-18` from 4.4 to 2.4.
- **A queue on the way back passed for a slow host.** With a tenant's flow in the other direction, the answers waited 40 ms,
  and the window fell to one chunk a round trip. Every real test had sent tenants the same way as the drain. The simulator
  draws the direction, and found it (seed 41203249).
- **Later rounds do not always end soon.** They go ahead of first rounds on that assumption, so one VM that could never
  converge starved the others on its host. First rounds that have waited four times their own length now get a turn.
- **We trimmed the grant's reserve to fix a failure that only the model had.** The model of a VM added the watchdog's margin
  to the reserve, and the real one never did. A unit test caught the trimming, and the model was corrected instead.
- **A reservation's window started from the holder's share,** which is the declared capacity until a reservation has been
  measured. With that a hundred times too high, we saw 33 MB of padding in flight on a link of 300 Mbit/s. The pause waited
  behind it, and so did that of each later attempt. The test of wrong capacities failed once, and we suspected the remedies of
  [starving-an-easy-vm](starving-an-easy-vm.md). But on a busy machine its workload failed 6 of 18 runs before them, and 14 of
  22 after. The window now starts from measured rates only, and none of 44 runs failed, though they undid 15 pauses. With true
  capacities declared, `heavy-stops` took 1.17, 1.18 and 1.14 times its floor, against 1.21, 1.28 and 1.18.
- **It is not less code.** `src/transport`, without its sockets and the reading of VMs, went from 1,284 lines to about 1,780,
  and the controller's allocator adds 360. The window itself is smaller; probes, caps, channels and reservations are not.

## The main number

**On machines that are short of processors, the new transport is worse than the old one.** `drain-2000` with a round trip of 2 ms
needs about 25 fast cores, and the quiet machine had 32 slow ones. The old window gave way to any delay, including that of busy
hosts, and so spent less on pauses that were undone and on state sent twice. The new one keeps sending. The targets are 1.15 and 50 ms.

| Commit, in turn | Seeds | Over floor | Pause p99, ms | Attempts lost | Core-seconds that the machine's host withheld |
| --- | --- | --- | --- | --- | --- |
| d48674e | 901 to 903 | 1.46, 1.43, 1.36 | 29, 27, 24 | 0, 0, 1 | 200, 146, 83 |
| 3a8bb09 | 901 to 903 | 1.77, 1.56, 1.66 | 159, 162, 165 | 110, 85, 70 | 213, 64, 145 |
| d48674e | 911 to 913 | 1.28, 1.26, 1.33 | 19, 18, 18 | 1, 0, 1 | 3, 23, 61 |
| 76310ca, with larger chunks on late hosts | 911 to 913 | 1.35, 1.43, 1.63 | 122, 134, 151 | 33, 53, 129 | 2, 13, 155 |

The baseline gained about as much between the two sets, so they do not show that the larger chunks helped.
On 32 faster cores, two runs of 0b5328a took 1.25 and 1.18 times the floor, with a p99 of 89 and 90 ms.

We found this late, because we had been trying it at a quarter of its size on eight cores, where it took 1.11 to 1.14. Five cores
reproduce it. Single runs there, against 1.52 and 17 ms for d48674e:

| Change | Over floor | Pause p99, ms |
| --- | --- | --- |
| None | 1.73 | 97 |
| No allowance for other traffic's queue | 1.74 | 93 |
| One channel | 1.64 | 83 |
| Both, and larger chunks | 1.65 | 82 |
| Both, and at most 4 ms of waiting in the hosts | 1.90 | 43 |

Most of the lost attempts are dials that time out after 2 s, in the first seconds, while 2,000 processes start.

## The table

`git show 95ba386a:docs/results.md` has each row, in turn with d48674e. The two rows of `drain-2000` ran on 32 cores:
the one with delay as above, and the other beside a build. Every other row had an 8-core virtual machine to itself, and 39 such machines were
busy at once. They were slower then than at any other time: `real-network` took 1.18 to 1.85 in the table, 1.12 to 1.15 earlier, and 1.12
to 1.35 in nine later runs. Read those rows as a comparison with the baseline more than as what a quiet machine would give.

## On separate machines

Fifteen virtual machines, installed from the package as [the guide](../docs/install.md) says, except that they had no systemd.
Each unit's command was run by hand as its user, without real-time priority, which was refused there. Six hosts each sent
1,344 MiB to six others, at 1 Gbit/s and with an MTU of 60,000. Plain TCP is the slowest of six Cubic connections that carried
the same bytes just before. The target is 1.2. Each line is one run.

| Round trip | Drain, s | Plain TCP, s | Ratio | Pause: median, longest, ms |
| --- | --- | --- | --- | --- |
| 2 ms | 13.6 | 11.6 | 1.18 | 17, 74 |
| 5 ms | 13.9 | 12.0 | 1.16 | 26, 81 |
| 20 ms | 16.3 | 14.7; the other five took under 12.0 | 1.11; 1.36 against those | 63, 159 |
| 2 ms, two Cubic flows a host | 30.4 | 35.6 | 0.85 | 75, 142 |
| 2 ms, an earlier commit | 12.6 | 11.4 | 1.10 | 12, 26 |
| 20 ms, an earlier commit | 14.4 | 11.9 | 1.21 | 49, 62 |
| 20 ms, two Cubic flows a host, an earlier commit | 28.1 | 34.7 | 0.81 | 95, 204 |

## What is left

- **`drain-2000` with delay is short of processors.** On 32 cores it keeps 25 busy: agents take 38% of the machine, the
  emulated delay 13%, VMs 6%, and etcd and the runner 4% each, with no function above 3%. Hosts that run late also make the
  probes vary, so `baton drain show` blames other traffic where there is none. At a quarter of the size on five cores,
  chunks of half a window on one path at a time took 1.46 to 2.07 times the floor. As it is, it took 1.80 once and did not
  finish three times. Either change alone took 1.6 to 2.35. On six cores the pair
  took 1.36 to 1.51 against 1.52 to 1.60. But `mixed-destinations` took 1.39 and 1.65 against 1.29 and 1.41, pauses beside a
  Cubic flow were 152 and 194 ms against 40 and 80, and 67 random networks were no better on the whole. So the pair is
  used only while a host has been running 3 ms late for half of the last second, and such a host opens no more channels.
- A tenant's queue that never varies, and was there before the link, is taken for distance if it is over 12 ms. A long one
  that Cubic keeps is recognised only after several probes, which is much of a short drain.
- On slow links with queues of a few packets, loss decides everything, and the window has nothing to go by. Beside BBR
  flows a heavy pause may then overrun again and again, and each overrun after stop-copy costs the whole attempt. On long
  paths with short queues the opposite happens, and our BBR channels leave Cubic tenants a tenth. The model lacks loss.
- `busy-guests` resends a fifth of its state, and each reservation is held through its last small rounds and its pause,
  with the uplink mostly idle. Handing it on once the rest is light should help.
- Only source racks are divided. At a contested destination, the host with the most left gets no more than the others, and
  two racks can hold reservations toward one host at once.
