# A drain's processor time

## The problem

After the fixes to storage, disks and reports, `drain-2000-2ms` was 8% slower than in 0.3.0, and used 5 to 14% more processor time. Each cell gives 76e21036 and then 90f13ee6, in turn on a quiet machine of 32 cores.

| Seed | Over the floor | Pause p99, ms | Longest, ms | Attempts lost | CPU s/GiB | `vcpu_wait_s` |
| --- | --- | --- | --- | --- | --- | --- |
| 41730, a warm-up | 1.444, 1.647 | 86, 83 | 249, 185 | 1, 2 | 34.4, 40.5 | 59, 103 |
| 41731 | 1.352, 1.489 | 95, 124 | 185, 255 | 0, 6 | 31.3, 35.8 | 20, 27 |
| 41732 | 1.265, 1.355 | 71, 73 | 187, 212 | 0, 2 | 30.4, 32.0 | 21, 14 |
| 41733 | 1.301, 1.406 | 72, 86 | 180, 244 | 0, 2 | 31.0, 35.2 | 37, 21 |

Even with [sources kept apart](keeping-sources-apart.md), the hosts' cores were 92% busy, at 27.6 CPU seconds a GiB. The targets are 1.10 times the floor, a p99 pause of 25 ms, and 20 seconds. **All three are still missed.**

## Measuring on a busy machine

Runs of one build on the shared Xeon gave from 17 to 21 seconds a GiB. So versions were compared **within one run**: a script in place of `baton-host` started one of several builds by the host's number, and each build's
time was divided by its hosts' bytes. That resolves about 3%, and `perf record -a -g` by program resolves less than 1%. These runs had an eighth to a quarter of the fleet. The tables give CPU seconds a GiB unless they say otherwise.

| One run, 24 hosts | 0.3.0 | The fixes, with sources kept apart | And the first two changes below |
| --- | --- | --- | --- |
| All of a source and a destination | 18.4 | 18.8 | **17.3** |
| Seconds in `baton-disk` | 1.91 | 1.98 | 1.01 |
| In the agents' other threads | 0.95 | 1.14 | 0.76 |
| In VMs' other threads | 0 | 0.28 | 0 |

**Only about 2% of the loss showed at this size**, and the history's thread explains that much. We had also guessed at the added calls on the shared storage, and at the synced marks. All calls on the storage together are about 3%, and most were there before.
The rest was not found, and was not bisected at full size, where the cores are full and every added wake-up delays the others.

## What was changed

| Change | Why it cost | By itself |
| --- | --- | --- |
| The store's position is one call to `baton-disk`, and its two files change names | A busy host writes it up to 20 times a second. Each write was six calls, a new file and a rename over the old one. ext4 then searches past all recently deleted inodes, and starts a write to the disk | About 6%; half of `baton-disk` |
| Requests and acknowledgments reach the history with the pause's event, and a VM in no pause writes its own events | A migration has 200 events, and each woke a real-time thread and waited for it | About 2% |
| `std::copy_n` into a device's window | GCC 12 copies a span of constant bytes one at a time in `std::ranges::copy`. A real guest's stream and a checkpoint had the same loop | 1%; a tenth of a VM's time |

A position that is not synced may now come back from a power cut as any earlier one of the same file. So the file is still made afresh whenever more than its revision changes. No pause waits for the history, [as before](history-and-pauses.md).

## The roofline

The [link by itself](data-path.md) costs 1.5 seconds a GiB. Allocating, copying and hashing the destination's pages, and freeing the source's, add about 3. A migration of 14 MiB also needs a process, about 20 calls on the storage
and the store, and a share of a handshake, which we put at 1. So **about 6 is the least**, and the Xeon took 17.

The difference is in wake-ups. A host that sends 10 MB/s behind a queue of 6 ms has only 100 KB in flight. So a migration is 370 chunks of 39 KB on average, and each wakes its destination twice and its source once.
With devices, pings and the controller we estimate 1,400 wake-ups of an agent, at about 0.1 ms each. The profile is flat: no function of Baton's has over 0.5% of an agent's time, and even one that only reads the clock costs a cache miss
each time, since other processes have run in between. On the Xeon a third of an agent's time is in the kernel, and on the EPYC over half.

## What did not pay

| Trial | Result |
| --- | --- |
| Huge pages for the agent's heap; for its code; jemalloc | 19.1, 19.4 and 19.9, against 18.9. The TLB does not seem to be the cause |
| Chunks of at least 120 KiB, without pacing | A fifth less in a small run. But every host then has more than its share in flight |
| One chunk in flight, as large as the window | 4 to 8% less in small runs, and nothing at full size |
| That, with a queue of 4 ms | A p99 pause of 24 ms, but 1.23 times the floor |
| Reno without pacing; no spare channels | 3% at most |

f040e730 has the last four as switches, and `journal/x/run`, which made these runs of the whole fleet on 32 EPYC cores. They have the first two changes above. Every run kept every promise.

| Seed | Switches | Over the floor | Pause p99, ms | Lost | CPU | `vcpu_wait_s` |
| --- | --- | --- | --- | --- | --- | --- |
| 7102 | **None** | **1.151** | **31** | 0 | **24.5** | 1 |
| | One chunk in flight, of at least 64 KiB | 1.147 | 31 | 0 | 24.4 | 11 |
| | At least 96 KiB, Reno, no pacing, no spares | 1.146 | 40 | 0 | 23.5 | 1 |
| | One chunk, Reno, no pacing, no spares | 1.195 | 38 | 0 | 25.2 | 73 |
| 7101 | None | **1.998** | 60 | **16** | 39.0 | 665 |
| | Four other mixtures | 1.29 to 1.48 | 41 to 76 | 0 to 1 | 26.8 to 29.9 | 175 to 235 |
| 7100 | None; the first run, and profiled | 1.348 | 60 | 1 | 29.9 | 103 |

A cheaper TLS record was judged on paper. OpenSSL takes a fifth of an agent's time, and the cipher itself about a third of that. This kernel has no TLS, and a record layer of our own is too great a risk for a tenth.

## Attempts that are lost with no fault

Those ten runs lost 18, all while cores were being taken away. None of the logs' commonest events was a redirection.

- **13: a Hello came late.** A starved source had lost a link to 3 s of silence, or was opening a channel. The destination waited 5 s, and then sent a refusal. A source takes that as final, as it must for a bad certificate,
  and ended attempts that could have resumed. Such a connection is now only closed. The fix has a unit test, and no starved drain has been run with it.
- **2: the watchdog ended a pause** that would have overrun its budget, after the devices had been read to their end. That is as designed.
- **3** of the worst run were not traced.

## What is left

In the quiet run the heaviest uplink stood idle for 0.7 s at the start, 0.7 s in the middle and 1.0 s at the end. Headers and repeated state make 1.08, so the target allows 0.75 s in all. A quarter of the fleet takes 1.09, with a p99 of 26 ms.

- **The start.** 2,000 processes and their links need about 50 CPU seconds in the first two. With cores taken away, it lasted up to 25 s. Confining a small fleet to two cores did not show that, so we suspect memory that the
  machine's own host had yet to supply.
- **The end.** The busiest hosts finish alone. [Making up their shortfall](keeping-sources-apart.md#what-each-change-gains) once gained 0.6 s.
- **Wake-ups.** A destination wakes for a chunk's first packet only to learn its size. If each chunk promised the size of the next, a quarter of all wake-ups would go. Larger windows for small devices would save a tenth. Both need a
  new version of the protocol.
- **The wait for voters** is unchanged. The [four failing seeds](what-was-taken-from-the-refused-work.md) were not looked into.
