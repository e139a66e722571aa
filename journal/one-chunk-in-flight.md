# One chunk in flight, and a cheaper start

## The problem

In `drain-2000-2ms` the agents [waited for a core four times as long as they computed](where-the-time-goes.md). We counted what wakes them, with counters patched into a quarter of the fleet:

| Thousands, for 500 migrations | Source | Destination |
| --- | --- | --- |
| **All wake-ups of the agent's thread** | **310** | **393** |
| A chunk's confirmation; its last packet | 169 | 170 |
| A chunk's first packet, by subtraction | | About 140 |
| Devices' reads, loads, requests and acknowledgments | 56 | 35 |
| Timers | 21 | 13 |
| The controller, and guests' writes | 16 | 21 |

So chunks cause two thirds of all wake-ups. A host that has a tenth of an uplink has a window of about 85 KB, and sent it as two chunks, so that one could cross while the other was confirmed.
That keeps a link busy which the host has to itself. Behind a shared uplink the other hosts do so anyway.

## How a host knows that it is one of many

| Evidence | Why not |
| --- | --- |
| Its share is a small part of its rack's total | Its own link may still be the bottleneck. One chunk at a time would then leave that idle for about a third of the time |
| A chunk's trip, less a ping's | The difference is under a millisecond, and the queue varies by several |
| Its pings meet a queue | That may be its own |
| **A ping that leaves while it has nothing in flight meets a queue** | Chosen. It needs no new field, so peers of 0.3.0 gain too |

With one chunk in flight, such a moment comes before every chunk, so the host keeps checking, four times a second. Once the others have finished, it goes back to two chunks.
A window of over 120 KiB stays divided, since a larger chunk would spend so long on the host's own link that the busiest hosts would lose their share. So does one beside tenants, or where packets are lost.

## What each change gains

One rack of ten sources and 250 VMs, all variants side by side on a busy Xeon. Counts are in thousands and include the fleet's start; times are CPU seconds, from `perf`.

| | Wake-ups: sources, destinations | Packets sent | Agents | `baton-delay` | CPU s a GiB |
| --- | --- | --- | --- | --- | --- |
| Before | 126, 155 | 568 | 18.9 | 9.3 | 19.0 |
| **One chunk** | **103, 139** | **445** | **15.0** | **7.9** | **17.0** |
| That, with Reno | 113, 131 | 469 | 15.8 | 8.1 | 17.1 |
| With Reno, and no pacing | 112, 127 | 478 | 15.1 | 7.8 | 17.4 |
| With Reno, and confirmations sent on the channel | 113, 133 | 453 | 16.3 | 7.9 | 17.5 |
| With Reno, and a queue of 5 ms | 109, 159 | 555 | 16.5 | 8.6 | 18.6 |

We had hoped that Reno, which stays in slow start until a loss, would make the kernel send each chunk as one offloaded packet. It did not. 5098b8ee has the switches and the scripts.

**The start.** Every VM holds a lock (`hypervisor/client/process_locks.h`) on two files that the whole machine shares, and Linux walks all of a file's locks, under one spinlock, at every `close` of it.
Starting a VM closed each five times. It now does so three times, since `spawn` no longer copies descriptors that are out of its way. In the first 4 s of the whole fleet on the Xeon, those walks took about 17 CPU seconds before and 8 after.
The first of those profiles is of a slightly older commit. A real host has far fewer locks, so this gain is mostly one of many hosts on one machine.
Deleting the checkpoints of a VM that has left also started a `baton-disk` each time, and now keeps one. That was not measured by itself.

The whole fleet, on 32 EPYC cores that ran nothing else, with all three changes. The machine's memory had been touched once beforehand, in place of a warm-up.

| Seed | | Over the floor | Pause p99, ms | Lost | CPU s a GiB | The heaviest uplink idle, s: start, middle, end | `vcpu_wait_s` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8101 | Before | 1.154 | 34 | 0 | 25.2 | 1.3, 1.0, 0.3 | 10 |
| | **After**, on three machines | **1.119, 1.127, 1.140** | 29, 30, 29 | 0 | 24.0, 24.5, 24.1 | 1.1 to 1.4, 0.3 to 0.5, 0.1 to 0.5 | 2, 7, 2 |
| | With Reno, no pacing and confirmations on the channel | 1.126 | 31 | 0 | 23.3 | 1.2, 0.4, 0.2 | 2 |
| 8102 | Before | 1.202 | 39 | 8 | 26.4 | 1.7, 1.3, 1.5 | 52 |
| | **After** | **1.172** | 32 | 0 | 25.3 | 1.6, 1.2, 0.6 | 43 |
| | With Reno | 1.126 | 32 | 0 | 24.0 | 1.3, 0.4, 0.1 | 6 |

The runs on the second and third machine were profiled. **We had expected the Xeon's 11 to 20% here, and got 5%.** On the Xeon the whole fleet now takes 1.09 times its floor and 16 CPU seconds a GiB, beside compilers.

## What is left

CPU seconds of one whole drain on the EPYC machine, by `perf`:

| | Seconds | Of which |
| --- | --- | --- |
| Agents' main threads | 511 | Baton's own code 98, with no function over 4; OpenSSL 77; the C library 51; `send` and `recv` 92, with the emulated switches; timer interrupts and being preempted 72; new pages 42; `epoll` 25 |
| `baton-delay` | 152, and 274 by the kernel's accounts | The instrument, and the receivers' TCP |
| VMs | 115 | Their own code 33; new pages 26; sleeping and waking 31 |
| `baton-disk`; the agents' other threads | 39; 38 | |

Nothing there is large and needless. The start is now the largest loss, 0.03 of the floor: in its first 3 s the cores are full, and about half of their time goes to opening attempts.
Opening them more slowly [gained nothing](keeping-sources-apart.md#what-each-change-gains) while the cores were full afterwards too. They now have 13% to spare, so it may be worth another try.

Considered, and not built:

- **A chunk that promises the next one's size.** With one chunk in flight, first packets cause about an eighth of the wake-ups, and those are the cheapest.
- **Larger windows for small devices.** Both hosts would allocate and free three or four times as many pages for them, which should cost what the wake-ups save.
- **Hosts that take turns at the uplink**, four at a time and the heaviest first. Chunks would be twice as large again, but so few flows would load the destinations' racks unevenly.
- **The end of the wait for voters.** All of `baton-disk` is 4% of the hosts' time, and the voters' syncs are a small part of that. Its four failing seeds were not looked into.
