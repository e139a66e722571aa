# Real guests against their targets, and against virsh

The targets on `real-guests.toml`, for the worst of three seeds, are a drain of 1.2 times the floor, a pause p99 of 40 ms and a blackout p99 of 100 ms.
Against `virsh migrate --live` the aim is half its blackout and a shorter drain. **Only those for the drain are met.**

All guests were emulated, by QEMU 10.0.2. Timed runs were on a virtual machine of 32 cores that ran nothing else, but whose host did: its vCPUs waited
40, 215 and 12 s in all during the three runs of seeds 7301, 7302 and 7303, and 162 s during the tuning. With 24 guests, a p99 is the maximum. No connection broke in any run.

## Results

At d3eee9c7, in turn, seeds 7301 to 7303.

| | Drain over floor | Pause p50, ms | Pause p99 | Blackout p50 | Blackout p99 |
| --- | --- | --- | --- | --- | --- |
| Baton, with 8 devices each | 1.17, 1.18, 1.17 | 28, 32, 26 | 53, 53, 38 | 126, 147, 122 | 285, 247, 177 |
| Baton, no devices | 1.16, 1.16, 1.16 | 28, 34, 29 | 67, 74, 66 | 105, 129, 120 | 182, 206, 197 |
| libvirt 11.3, no devices | 1.37, 1.34, 1.30 | 89, 86, 88 | 173, 218, 407 | 230, 254, 236 | 316, 394, 537 |

So Baton's median blackout is 0.46 to 0.51 of virsh's, and its worst 0.37 to 0.58, seed by seed. virsh's pause is libvirt's own figure.
Of Baton's 1.16, about 1.04 is the packets' headers, which the floor leaves out, and up to 1.09 is memory that is sent twice.

## Tuning virsh

One run each, seed 7301. The shortest drain was chosen for the table above.

| From each source, channels, downtime limit | Drain over floor | Pause p50, p99 | Blackout p50, p99 |
| --- | --- | --- | --- |
| 1, 1, 30 | 1.96 | 40, 71 | 209, 269 |
| 2, 1, 30 | 1.44 | 67, 146 | 227, 306 |
| **6, 1, 30** | 1.28 | 89, 187 | 231, 471 |
| 1, 4, 30 | 2.05 | 87, 140 | 228, 345 |
| 2, 2, 30 | 1.38 | 92, 491 | 225, 845 |
| 2, 1, 300 | 1.58 | 276, 405 | 431, 505 |
| 3, 2, 100 | 1.30 | 166, 359 | 314, 519 |

One at a time, virsh's worst pause is as short as Baton's and its worst blackout only a third longer, but the drain takes 1.7 times as long. The benchmark
runs that setting too. Its median blackout is never under 200 ms, which is TCP's least timeout.

Three things would have made the comparison unfair. libvirt looks its own host's name up during the pause, which took 5 s with no resolver, so each daemon has a hosts file.
It waits until a QEMU that it has ended is reaped, so the runner must not adopt orphans. And `virsh migrate` returns about 0.25 s after the guest runs, so the drain is timed by the destination's event.

## Where a blackout goes

`perf` on the new vCPU's thread, from `cont` to the client's first answer, on a busy machine: 146 ms of processor time a migration. 134 ms were in QEMU and its
libraries, led by `tcg_gen_code`, `tcg_optimize` and unnamed functions beside them; 8 ms in the guest's translated code; and 5 ms in the kernel, of which page faults were 1.
QEMU's `translate_block` trace counted 4,900 to 9,200 blocks before that answer. So a blackout is the pause plus about 90 ms of translation, which KVM would not have.

| Idea | Result |
| --- | --- |
| Touch the translation buffer beforehand | Our first guess, since first touches are slow here. The profile rules it out |
| Warm the translations up | Not tried. A QEMU that is waiting for a migration cannot run the guest |
| **Have the guest announce itself 150 ms later** | Kept, under emulation only. Announcing is about 2,600 of the 14,700 blocks that the guest comes to need. Blackout p50 152, 140, 150 → 126, 147, 122 ms, the middle run on a badly starved host. The p99 gained nothing: 233, 176, 241 → 285, 247, 177. The tap's own announcement still goes at once, so only an emulated guest on a tagged VLAN loses by it |
| Real-time priority for the new vCPUs | Not tried. It would help only on a crowded host, where it would compete with other guests' pauses |
| A guest with fewer threads, or a cheaper question | That would change the benchmark, not Baton |

## Where a pause goes

In 24 pauses on a busy machine, stop-copy was 1.0 to 1.8 MiB, even when QEMU had read the dirty log only 10 ms earlier; the estimate was 0.3 to 1.9 MiB.
QEMU had written it all after 7 to 14 ms in 22 of them, and the shortest pause was 17 ms. The long ones were no larger: the longest, 77 ms, had 1.4 MiB written after 7 ms.
So the tail is on the way to the destination or in it, and a better estimate would not cure it. `suppress-vmdesc` saves 45 KiB, or 0.2 ms, and was left out.
