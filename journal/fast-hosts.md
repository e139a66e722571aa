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
Either that processor lacks AVX-512 or the library was not loaded; neither was checked. On the Xeon, TLS is 0.96 of a
drain's profile with 3.0 and 0.37 with 3.6.5.

## Falling behind

With 16 channels, `big-memory` took 0.94 s once, and twice **2.7 s at 8.8 CPU seconds a GiB**. It was not profiled there, and did not recur on the
Xeon. The likely cause is that the bytes overtook the allocating threads, which then collapsed pages that were in use. That copies each page
and interrupts every processor that has it mapped, so they never caught up. A unit in which state has already landed is now left with its small pages.
With one allocating thread, so that it does fall behind, the busy Xeon then spent 1.12 and 0.76 on allocation, against 1.36 and 1.01.
That is a far smaller cost than the one to be explained, so **the cure is not proven**.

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

## Left to do

- Measure all this on the present transport. Channels beyond 8 were timed only as flags, on the one before it.
- The last bytes of a pause. Giving the channels' threads real-time priority was left out: on a host with few cores they would then
  carry other VMs' state at the priority of the paused VM's own processes.
- Guests that work in phases move, but by throttling: in one run of `phases.toml` all 12 did, and lost 490 ms at the median and 614 at most.
- Private memory for a device's state would save about 0.15.
