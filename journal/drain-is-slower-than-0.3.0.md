# The drain is 8% slower than in 0.3.0

**Open.** After the fixes to storage, disks and reports, `drain-2000-2ms` was run in turn on 76e21036 and 90f13ee6, on a quiet machine of 32 cores:

    scripts/bench drain-2000-2ms --only baton --runs 1 --first-seed SEED --no-save

Each cell gives the two commits in that order. Every run kept every promise.

| Seed | Over the floor | Pause p99, ms | Longest, ms | Attempts lost | CPU s/GiB | `vcpu_wait_s` |
| --- | --- | --- | --- | --- | --- | --- |
| 41730, a warm-up | 1.444, 1.647 | 86, 83 | 249, 185 | 1, 2 | 34.4, 40.5 | 59, 103 |
| 41731 | 1.352, 1.489 | 95, 124 | 185, 255 | 0, 6 | 31.3, 35.8 | 20, 27 |
| 41732 | 1.265, 1.355 | 71, 73 | 187, 212 | 0, 2 | 30.4, 32.0 | 21, 14 |
| 41733 | 1.301, 1.406 | 72, 86 | 180, 244 | 0, 2 | 31.0, 35.2 | 37, 21 |

The newer commit is slower in every pair, and uses 5 to 14% more processor time. Nothing has been profiled or bisected. These are guesses:

- A move makes more calls on the shared storage. The destination reads the source's claim before the pause, and each call checks the storage's id.
- A simulated guest's writes wait for a synced mark.
- The history has a writer thread of its own, in `src/base/history.cc`.

The planner's [loop on records with maps](what-a-guest-needs-of-its-network.md) was in 90f13ee6 too, but needs a guest with a NIC, which this case lacks.
