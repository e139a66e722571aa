# Where the time goes

The question was what keeps the main job from its limit: busy machines, a long tail, or waiting. It needs 32 cores that run nothing else.

## Method

These are all four runs of `drain-2000` at a round trip of 2 ms, with the programs of 504bc1bd. It drains 80 hosts in 8 racks onto 108, with 2,000 migrations at once. The hosts are groups of processes, each in its own
network namespace, on one virtual machine with 32 EPYC cores and 62 GiB. So they share its cores and its disk, which real hosts would not. `journal/x/drain_table.py` in 39fd53b2 reads the kernel's counters about four times
a second, and takes the phases from the run's history. Its own cost is in these figures, and was not measured.

The floor is the heaviest rack's bytes over its uplink of 800 Mbit/s. **The limit is 1.08 times the floor**, since headers add 4.6% and state that has to be sent again adds 3%.

## The table

Three figures in a cell say when half of the source hosts had finished that phase for all of their VMs, when 90% had, and when the last had, in seconds from the request. Two figures are the median and the p99 of single VMs or calls.

| | Seed 61001 | 61002 | 61003 | 61000, the machine's first run |
| --- | --- | --- | --- | --- |
| **The drain, s** | **45.8** | **44.7** | **48.1** | **69.6**, and it does not count |
| The limit; the floor, s | 41.7; 38.6 | 40.7; 37.6 | 40.1; 37.1 | 40.2; 37.2 |
| **Over the limit**; over the floor | **1.10**; 1.19 | **1.10**; 1.19 | **1.20**; 1.30 | 1.73; 1.87 |
| The source has its order | 2.7, 2.8, 3.0 | 2.4, 2.6, 2.7 | 3.5, 4.3, 24.3 | 4.0, 4.5, 45.0 |
| The destination is ready | 3.2, 3.5, 4.1 | 2.7, 3.2, 3.5 | 4.8, 6.3, 24.4 | 5.4, 5.9, 45.2 |
| Precopy is over | 41.1, 44.4, 45.8 | 39.9, 42.5, 44.7 | 43.0, 45.9, 48.1 | 64.1, 67.8, 69.6 |
| The VMs run elsewhere | 41.1, 44.4, 45.8 | 40.0, 42.5, 44.7 | 43.1, 45.9, 48.1 | 64.1, 67.8, 69.6 |
| **The long tail, s** | **1.3** | **2.2** | **2.2** | 1.8 |
| One VM's wait for its order, s | 1.3, 2.8 | 1.2, 2.5 | 1.4, 4.2 | 1.9, 4.5 |
| Its wait for the destination, s | 0.5, 1.5 | 0.3, 1.2 | 0.4, 3.4 | 1.0, 3.0 |
| Its precopy, s | 29, 41 | 28, 40 | 30, 42 | 49, 65 |
| Its pause, ms | 16, 34 | 16, 36 | 17, 38 | 24, 108 |
| One call of the API, ms | 39, 177 | 37, 312 | 56, 420 | 124, 767 |
| Attempts lost | 0 | 0 | 15 | 13 |
| *Until 90% had finished:* | | | | |
| Cores computing | 82% | 83% | 80% | 69% |
| Cores taken away by the machine's host | 3% | 1% | 9% | 24% |
| Cores idle with a disk request pending; idle | 1%; 14% | 1%; 15% | 1%; 10% | 2%; 6% |
| The sources' uplinks sending; in the first 2 s | 87%; 23% | 91%; 44% | 84%; 36% | 58%; 8% |
| The sources' own links sending | 27% | 28% | 26% | 18% |
| The shared disk busy | 63% | 56% | 75% | 85% |
| A source agent's main thread: computing; **waiting for a core** | 7%; **28%** | 7%; **27%** | 6%; **34%** | 5%; 46% |
| That thread asleep, until a packet, a process or a timer wakes it | 66% | 66% | 60% | 49% |
| A destination agent's: computing; waiting for a core | 5%; 21% | 5%; 20% | 5%; 24% | 4%; 32% |
| *In the tail:* cores idle; the fullest uplink sending | 72%; 60% | 64%; 66% | 67%; 47% | 67%; 45% |

An uplink's counter leaves out most headers and reads 96% when it is full, so the uplinks' shares are scaled by that.

## Why the last ones were last

They had more to send. In each run that counts, the last four hosts each held about twice the median host's bytes or more, and the very last was in one of the two heaviest racks. None was slow to begin:
their last VMs had their orders within 3.6 s. Once its neighbours are done, such a host cannot fill the uplink, since its own link is under a third as wide.

## What stands in the way

- **The start costs 1.1 to 1.5 s in its first two seconds alone**, of the 4 s by which the two quiet runs miss the limit. The last order takes 2.7 s or more to reach its source, while 2,000 processes start and at most a tenth of the cores' time is idle.
- **In the middle the agents wait for a core four times as long as they compute.** A host has [only 100 KB in flight](a-drains-processor-time.md#the-roofline), so a late wake-up should leave the uplink idle. The runs fit
  that, since the uplinks' use falls as that wait grows, but no run has isolated it. The remedy is less work for each host: fewer wake-ups, and a cheaper start of a destination.
- **The tail is 3 to 5% of the drain.** Giving a heavy host more of its rack's uplink from the start would shorten it.

## What the starved runs showed

Both are known issues.

- In run 61000 **one pause took 398 ms, over its budget of 300**. Its source had given the VM up after 72 ms, and did nothing more for 320 ms, while a quarter of the cores' time was being taken away.
- All 15 attempts that run 61003 lost were redirections from a destination that "receives slowly", though the destinations were equal. So were 6 of the 13 in run 61000. The other 7 ended because a pause would not have fitted its budget.

## With one chunk in flight

The same machine type and script, after [that change and a cheaper start](one-chunk-in-flight.md). These are all three runs of 691fd8a4, whose `journal/x/final` made them in turn with 0.3.0.
The machine's memory had been touched once beforehand, in place of a warm-up. Almost nothing was stolen, so they compare best with seeds 61001 and 61002 above.

| | Seed 67101 | 67102 | 67103 |
| --- | --- | --- | --- |
| **The drain, s** | **44.1** | **44.4** | **44.2** |
| The limit; the floor, s | 41.7; 38.6 | 41.9; 38.8 | 41.0; 37.9 |
| **Over the limit**; over the floor | **1.06**; 1.14 | **1.06**; 1.15 | **1.08**; 1.17 |
| The source has its order | 2.1, 2.3, 2.4 | 2.0, 2.1, 2.4 | 2.1, 2.3, 2.4 |
| The destination is ready | 2.4, 2.6, 3.9 | 2.3, 2.6, 3.7 | 2.5, 2.8, 3.5 |
| Precopy is over | 39.6, 42.4, 44.1 | 39.4, 42.2, 44.4 | 40.1, 42.4, 44.2 |
| The VMs run elsewhere | 39.6, 42.4, 44.1 | 39.4, 42.2, 44.4 | 40.1, 42.4, 44.2 |
| **The long tail, s** | **1.7** | **2.2** | **1.8** |
| One VM's wait for its order, s | 1.1, 2.3 | 1.0, 2.1 | 1.2, 2.3 |
| Its wait for the destination, s | 0.3, 1.1 | 0.2, 0.8 | 0.3, 1.2 |
| Its precopy, s | 28, 41 | 28, 41 | 28, 41 |
| Its pause, ms | 16, 31 | 16, 29 | 16, 32 |
| One call of the API, ms | 37, 277 | 37, 267 | 37, 266 |
| Attempts lost | 0 | 0 | 0 |
| *Until 90% had finished:* | | | |
| Cores computing | 86% | 86% | 86% |
| Cores taken away by the machine's host | 0% | 0% | 0% |
| Cores idle with a disk request pending; idle | 1%; 13% | 1%; 13% | 1%; 13% |
| The sources' uplinks sending; in the first 2 s | 91%; 45% | 92%; 50% | 92%; 35% |
| The sources' own links sending | 28% | 28% | 28% |
| The shared disk busy | 57% | 56% | 54% |
| A source agent's main thread: computing; **waiting for a core** | 7%; **25%** | 6%; **25%** | 7%; **25%** |
| A destination agent's: computing; waiting for a core | 5%; 18% | 5%; 18% | 5%; 18% |
| *In the tail:* cores idle; the fullest uplink sending | 73%; 60% | 73%; 85% | 76%; 62% |

The drain misses its limit by 2.5 to 3.2 s, where the two quiet runs above missed it by 4. **The picture has not changed**: agents still wait for a core almost four times as long as they compute.
For the rack that finished last, the first two seconds cost 1.0 to 1.4 s, the middle 0.8 to 1.2, and the tail 0.3 to 0.7. Neither the start nor the tail was attacked directly.

## Trials on the start, and why none is kept

Seed 7701, in this order on one quiet machine of 32 EPYC cores with Linux's counters read ten times a second. No run lost an attempt or broke a promise. 6c340258 has the switches, and `journal/x/run`.

| | Over the floor | Pause p99, ms | CPU s a GiB | The heaviest uplink idle, s: first 6 s, middle, last 6 s | Stolen, s |
| --- | --- | --- | --- | --- | --- |
| As it is, under `perf` | 1.140 | 33 | 25.0 | 1.6, 0.6, 0.1 | 8 |
| **As it is** | **1.135** | 31 | 24.6 | 1.3, 0.6, 0.2 | 14 |
| Scheduler slices of 3 ms, and not 0.2 | 1.163 | 36 | 24.8 | 1.2, 0.9, 1.0 | 19 |
| A source's first attempts open at once, and the rest over 6 s | 1.118 | 34 | 24.7 | 0.7, 0.7, 0.2 | 2 |
| Reno | 1.129 | 34 | 24.4 | 1.4, 0.3, 0.2 | 2 |
| Weights to the power of 1.5 | 1.134 | 31 | 24.7 | 1.1, 0.6, 0.2 | 1 |
| Long slices, opening over 5 s, Reno and a queue of 5 ms | 1.118 | 30 | 24.2 | 0.7, 0.5, 0.3 | 3 |
| **As it is** | **1.126** | 33 | 24.6 | 1.0, 0.4, 0.4 | 2 |

**Only the slower opening gains anything: 0.3 to 0.6 s, or 1%.** This time placement went on ignoring early rates meanwhile, and the pairs of hosts did not double, as they had in the earlier trial. We left it out all the same.
`at_once` asks for every migration to start whatever the links can carry, and all 2,000 are then still open together only because this workload has a device that loads for 7 s. The 6 s were chosen to fit under that.
And it only moves work to a time when the hosts' shared cores have room, which hosts with cores of their own do not need.

The profile of the first 3 s, in CPU seconds of the hosts' 81: agents 40, of which the walks of file locks take 5; VMs 13; the emulated delay 10; `baton-disk`, devices and accepting connections 3 to 4 each.
Afterwards the agents take 531: switching and being interrupted about 100, `send` and `recv` 108, new pages 28, the state machines 32, choosing whom to serve 13, and `epoll_ctl` 7.
So each thing that Baton could simply do less of is about 1% of the hosts' time, where 20 s a GiB needs 19%. On this seed the tail costs the heaviest rack next to nothing.
