# Pages, hashing and channels at 100 Gbit/s

**The problem.** `fast-host.toml` took 2.6 to 3.3 times its floor, for about 5 CPU seconds a GiB. A profile put a quarter of that in
allocating pages, and found the destination's VM hashing on the thread that also feeds its devices. CPU below is in seconds a GiB, for both ends.

## Ways to get pages

Two threads and 1 GiB on a Xeon (Emerald Rapids) whose kernel clears every page that it hands out.

| How | Allocate | Map again | Free | |
| --- | --- | --- | --- | --- |
| Shared, 4 KiB: faults; populate; `pwrite`; `fallocate` | 0.94; 0.76 to 0.83; 1.0; 1.3 | 0.07 | 0.3 | |
| Shared, collapsed, 2 to 32 MiB a call | 0.27 to 0.35 | 0.005 | 0.007 | **Chosen.** Keeps the seals, and needs no privilege or setting |
| Private, 4 KiB | 0.41 | | 0.11 | |
| Private, huge | 0.14 to 0.17 | | 0.007 | The VM's process could not boot, audit or checkpoint a device |

A huge tmpfs needs a mount and cannot be sealed, and a pool of huge pages must be set aside by root. Neither was built. Collapsing costs twice
what private pages do because the kernel clears the page and then each hole in it. Seeding the range with `pwrite` or `fallocate` gains nothing.

## Each change by itself

Each row adds one change to those above it. `fast-host` ran in turn on an idle 32-core EPYC with warm memory, three seeds, before the
present transport. The profile is of `big-devices` at 3.4 GiB on the busy Xeon with OpenSSL 3.6, one run each.

| Change | `fast-host`, CPU | Over the floor | In the profile |
| --- | --- | --- | --- |
| None | 4.75, 5.39, 5.08 | 2.62, 3.28, 2.97 | Hashing 0.18, allocating 0.63, faults 0.18 |
| Hash with AVX2 | 4.55, 5.19, 4.98 | 2.55, 2.99, 2.94 | Hashing 0.11 |
| Huge pages from 32 MiB, not 256 | 4.34, 4.28, 4.27 | 2.79, 2.82, 2.70 | Allocating 0.45, faults 0.10 |
| Huge pages for windows of 4 MiB and more | 4.23, 4.19, 4.25 | 2.94, 2.84, 2.67 | Faults 0.005, allocating 0.59 |
| Allocate just ahead of the bytes; hash off the VM's thread | 4.26, 4.07, 3.83 | 2.92, 2.67, 2.38 | Allocating 0.39 |
| Fetch the next block while one is hashed | 4.17, 4.25, 3.96 | 2.73, 2.72, 2.43 | Alone, from memory: 0.18 to 0.125 |
| 16 channels and workers, as flags | 4.33, 4.44, 4.22 | 2.22, 2.32, 2.07 | |
| `baton-roofline`, on loopback | 2.90, 2.93, 2.79 | 1.27, 1.29, 1.34 | |

**Only huge pages and the channels are clear of the noise.** CPU fell by a fifth and the time hardly moved, because the channels' threads are the
limit. The longest pause did not improve: 36 to 49 ms before, 43 to 52 after, and up to 88 in the rows between. `big-memory` went from
1.30 to 1.56 s to 1.41 to 1.55, against the roofline's 0.77 to 0.81, and `big-devices` from 1.75 to 1.96 s to 1.81 to 2.19: no gain in either.
On that machine the roofline itself misses the target of 2.2 CPU seconds.

Those runs were given OpenSSL 3.6, and Debian's made no difference there, to Baton (4.30, 4.37, 3.96) or to the roofline (3.06, 2.97, 3.04).
That processor lacks AVX-512, and `openssl speed` gives 4.0 GB/s with 3.6 against 3.9. On the Xeon, TLS is 0.96 of a
drain's profile with 3.0 and 0.37 with 3.6.5.

## On the present transport

95ba386a, in turn with the changes below and the transport's shorter queue. The same idle EPYC, warm memory, OpenSSL 3.6, seeds 9201 to 9203.

| | Before | After | Target |
| --- | --- | --- | --- |
| `fast-host`, over the floor | 2.20, 2.11, 2.23 | 2.01, 1.96, 1.96 | 1.35; the roofline takes 1.36 |
| Its CPU | 4.34, 4.15, 4.32 | 4.10, 3.97, 4.00 | 2.2; the roofline takes 2.9 to 3.1 |
| Its longest pause, ms | 74, 31, 25 | 22, 17, 21 | 15 |
| `big-devices`, Gbit/s | 52, 50, 54 | 53, 57, 57 | 70 |
| `big-memory`, Gbit/s | 55, 74, 38 | 75, 71, 71 | The roofline has 80 |
| Its CPU | 3.82, 3.03, 5.24 | 2.86, 2.98, 2.87 | The roofline takes 2.4 |
| `idle-pause`, median, ms | 5.9, 5.4, 5.9 | 5.7, 6.2, 6.3 | 3.5 |

| 2 GiB on loopback, with TLS, in turn | Seconds | And to start the destination | CPU | Pause, ms |
| --- | --- | --- | --- | --- |
| Baton, `one-vm` | 0.28, 0.29, 0.28 | Included | 2.9, 2.9, 3.0 | 2.0, 1.7, 1.8 |
| QEMU 10.0.2, 16 channels; no other number was tried | 0.57, 0.52, 0.52 | 0.46, 1.17, 0.30 | 5.9, 5.9, 5.4 | 12, 15, 14 |

Each change was then switched off by itself. These are single runs of `fast-host` with seed 9201, so only large differences mean anything.

| | Over the floor | CPU | Pause: median, longest | |
| --- | --- | --- | --- | --- |
| All changes | 2.01 | 4.10 | 13.6, 22 | |
| With state on channel 1, and a pause's chunks at full size | 2.11 | 4.05 | 20.1, 27 | The agents' own threads were 75% busy, and now 32%. The check and the grant took 5.7 ms, against 1.2 |
| Without streaming stores into windows and memory | 2.10 | 4.32 | 15.1, 25 | Landing, in a loop: 0.079 against 0.050 on the EPYC, and 0.20 against 0.09 on the Xeon |
| With pacing | 2.03 | 4.08 | 14.6, 19 | **Dropping it gains nothing that shows.** Nor in `fast-rack`: 1.11 paced, 1.12 not. Losses may have turned it on in both; that was not checked |
| A trial: the host sends only for a VM that is paused | 1.96, 2.00 | 3.96, 4.09 | **8.6, 12; 9.7, 14** | Seeds 9201 and 9202. See below |

A regrowth could not be read while unsent bulk state filled its device's window, so it waited for its VM's turn, and the last VMs' loads
came after the link had gone idle. That showed in the history of `fast-host` at a 64th of its size. Such bulk state now goes as initial state does.
It was not timed by itself.

## Falling behind

With 16 channels, `big-memory` took either about 1.0 s or about 1.7 s at 5 CPU seconds a GiB, three runs each; with 8 channels, always 1.25.
The bytes overtake the allocating threads and land in small pages, which takes the processors that those threads need to catch up.
Leaving such units uncollapsed did not cure it. Now a channel's thread allocates the unit itself, or waits for whoever is doing so, outside the
lock that the agent's thread may need. That took 0.91, 0.96 and 0.97 s, against 1.83, 0.92 and 1.75 with only this switched off. So 16 channels stay.

## Small VMs

In `drain-500` without delay, on the busy Xeon, all processes together took 29 CPU seconds a GiB. Pages were 1.35 of that and hashing 0.25. Agents
took 14, in many small frames, timers and system calls; etcd 4.8; and `baton-disk` 1.6, of which 0.67 went on creating files. Huge pages for
VMs of 7 MiB could save about 1%, and each collapse waits for every processor, so files under 32 MiB are left as they were.

## What failed, or was not worth doing

- **AVX-512 for the hash:** 0.064 in the cache and 0.18 from memory, as AVX2. SSE2 takes 0.145 and 0.25.
- **Streaming stores** into a device's state, hashing from the window: 0.20 against 0.28 in a loop, which is 2% of the whole. The digest would
  no longer cover the copy. Not built.
- **Prefetching the next TLS record's payload:** 0.22 against 0.25 in a loop. Not built.
- **Fewer copies.** Of six outside the kernel, four miss the cache: into and out of the windows, which stand for a device's reads and writes, and OpenSSL's two.
  The two through the socket's buffers stay in the cache. None was removed.

## What `fast-host` waits for

The guess was that it waits for something other than processors, since only 17 to 22 of 32 were busy. Sampling every thread says otherwise. The
machine has 23 or 24 busy, and on average 12 more threads wait on a run queue, against 3 in the kernel's page allocation. Most sockets have nothing unsent or
unacknowledged. The channels' threads take 16 cores: half in the kernel's network, a third in AES-GCM and an eighth in copies. Baton's own code is a
twentieth of them. Why the kernel leaves processors idle while threads wait was not found.

The two changes in bold were ported from 999f4dd0, and not measured again. Each switch by itself, in 201372e9: **single runs** on seed 9421, on a quiet EPYC. `tools/trials/probe.py` in that commit makes them.

| Switch | Over the floor | CPU | Pause: median, longest | `big-devices`, Gbit/s |
| --- | --- | --- | --- | --- |
| None, while being sampled or profiled | 2.09, 2.11 | 4.00, 4.16 | 15.9, 20; 14.0, 19 | 56; 57 unsampled |
| **Real-time priority for the channels' threads in a pause** | 2.03 | 4.05 | **8.1, 10.5** | |
| **Hold other VMs' state in a pause** | 2.01 | 3.99 | **9.0, 13.8** | |
| **Both, as built** | 1.98 | 4.00 | **7.9, 10.1** | |
| Never pace | **1.83** | **3.69** | 13.3, 20 | 58 |
| A queue of 14 ms, not 6 | 1.84 | 3.84 | 14.5, 30 | 57 |
| A link's channels on distinct threads | 1.97 | 4.02 | 14.2, 20 | |
| Collapse 32 MiB a call | 2.13 | 4.19 | 13.4, 19 | 57 |
| No allocating ahead for devices | 2.01 | 4.00 | 10.6, 21 | |
| Ordinary turns for the channels' threads | 2.04 | 4.10 | 12.5, 17 | 56 |
| Real-time priority for them throughout | 2.34 | 4.01 | 10.3, 19 | 51 |
| They poll for 0.1 ms before they sleep | 2.09 | 4.33 | 14.9, 22 | |
| One destination at a time | 2.03 | 3.95 | 11.1, 27 | |
| Copy without `rep movsb` | 1.96 | 3.96 | 12.9, 18 | |

BBR (53 Gbit/s), more channels sooner (58), smaller pieces to hash (55) and fewer wakes of a receiver (57) did nothing for `big-devices`.
The roofline's one run in that series took 1.94 times the floor, at 3.5 CPU seconds. It has otherwise taken 1.27 to 1.56.

**Priority** also took the median of `idle-pause` from 5.9 to 4.8 ms, and on the Xeon at a load of 50 to 70, with smaller VMs, from between 8.5 and 13 to 3.4. The threads may carry
other VMs' state too, so they get it only if they are at most half of the processors. **The hold** adds little to that, but needs no privilege. It idles
the link, so it ends when the pause's bytes have landed, and takes at most a twentieth of the VM's own transfer. Using every channel in a pause, and warming them with
padding first, gave 4.7 and 4.5 ms, and were left out.

## Reordering looks like loss

A fast host is paced once it retransmits. On the emulated links it always does, since they reorder packets: on the Xeon, the receivers reported every retransmitted
segment as a duplicate. 3c599520 left such duplicates out of the count, to get the 8% of "never pace". In turn with the old agent it was **slower in all three
pairs**: 8.16, 2.28 and 3.34 times the floor, against 4.63, 2.07 and 2.19. That machine's cores were taken away for 718, 35 and 97 s, so this may be noise; or unpaced bursts may
do badly there. It was undone. A quiet machine later [settled it](tls-records.md#pacing-channels-and-the-window) in favour of the change.

## Left to do

- `fast-host` is still about 1.4 times the roofline's time, and 1.3 times its CPU. The roofline runs on loopback, and on this EPYC it misses the CPU target itself.
- An idle pause spends 1.7 ms reading and sending 8 MiB, 1.5 to 2 landing it, and 1.4 on all else.
- dec5fe2 was not measured in turn with the figures above.
- Private memory for a device's state would save about 0.15.
