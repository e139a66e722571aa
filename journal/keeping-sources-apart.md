# Keeping sources apart

## The problem

`drain-2000` at 2 ms took 1.26 to 1.29 times its floor, and in the middle of it the sources' uplinks carried only 83 to 93% of what they could
([where-a-full-drain-loses-time](where-a-full-drain-loses-time.md)). Each VM was placed by itself, so a source changed destination about once a second, and
sources met at random on a few racks. A source now fills one destination after another.

We sampled every switch port's queue about 13 times a second. Before the change, a source rack's queue was empty 46% of the time, while the destination racks' queues
were 8 ms long at the 90th percentile and 16 ms at the 99th. A model of placement on the workload's sizes agreed: with each VM placed by itself, 42% of the bytes go to a rack that is
being offered more than its uplink; with runs, 13%. Placement also trusted the rates that hosts reported in their first second, which only show how soon their sources began.
Until those were ignored, equal racks were given from 29 to 40 s of bytes, and afterwards from 34.1 to 34.5.

## The runs

All are of `drain-2000` at 2 ms with 0.5 ms of jitter, on virtual machines of 32 AMD EPYC cores with Linux 6.18.44. **Their cores were often taken away, and that moved the
drain time more than any switch did.** "Waited" says for how long. Each group is one machine. The commits have the switches, and `journal/x/run "drain-2000.toml --seed N --set" SWITCH=VALUE` makes one run.
The runner and its network are unchanged.

| Commit, seed | Variant | Drain over floor | Pause p99, longest, ms | Lost | Sent over state | CPU s a GiB | Pairs of hosts | Waited, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2362353b, 9101 | Before | 1.39 | 106, 255 | 14 | 1.062 | 31.3 | 1,251 | 42 |
| | Runs, first draft | 1.25; 1.18 but for its lost attempt | 52, 166 | 1 | 1.042 | 26.0 | 540 | 2 |
| | That, and a source opens ten attempts a second | 1.28 | 59, 110 | 0 | 1.052 | 29.6 | 1,010 | 75 |
| | Both, with Reno and no pacing | 1.26 | 76, 240 | 0 | 1.052 | 29.2 | 986 | 38 |
| | Both, with Reno and no shares of a destination | 1.21 | 71, 220 | 5 | 1.049 | 27.6 | 907 | 19 |
| | As the fourth, but keeping only to a rack | 1.49 | 138, 255 | 8 | 1.070 | 33.0 | 1,754 | 41 |
| f98201b4, 9101 | Runs, early rates ignored, and the two rules on early state | 1.21 | 59, 155 | 1 | 1.028 | 25.8 | 482 | 75 |
| | With Reno | 1.33 | 42, 67 | 10 | 1.029 | 28.9 | 498 | 188 |
| | With Reno and no pacing | 1.26 | 37, 54 | 0 | 1.029 | 26.9 | 484 | 181 |
| | That, with a queue of 4 ms | 1.27 | 42, 124 | 0 | 1.030 | 27.5 | 493 | 142 |
| | With Reno and no shares of a destination | 1.17 | 34, 51 | 0 | 1.027 | 25.4 | 478 | 28 |
| | Without going back to waiting | 1.23 | 37, 65 | 0 | 1.033 | 27.9 | 482 | 80 |
| e8d23429, 9111 to 9113, in turn | **Without Reno and the shortfall, as kept** | 1.31; 1.27; 1.40 | 48, 155; 52, 93; 45, 155 | 1; 0; 1 | 1.032 to 1.035 | 28 to 31 | About 500 | 117; 84; 124 |
| | With both | 1.68; 1.26; 1.24 | 95, **332**; 42, 64; 38, 62 | 164; 0; 13 | 1.058; 1.035; 1.029 | 36; 28; 27 | About 520 | 239; 60; 41 |

The run of 1.68 does not count: one pause broke its budget of 300 ms.

**Reno and the shortfall are not kept** (8c46b537 has them). They gained about 1.5% and some milliseconds. But the only two runs in which links went down had them, as did the one that broke a promise,
and they cost tenants something that we could not explain. Stolen cores may have been the whole cause. Three quiet pairs would tell.

### Before and after

The changes that were kept first went into 999f4dd0, which [did not land](what-was-taken-from-the-refused-work.md). They were then ported to 76e21036, with those of
[the-tail-of-a-drain](the-tail-of-a-drain.md), and run in turn with it on two quiet machines. Every run kept every promise.

| Seeds | Code | Drain over floor | Pause p99, ms | Attempts lost | CPU s a GiB |
| --- | --- | --- | --- | --- | --- |
| 8471 to 8473 | 76e21036 | 1.34, 1.53, 1.41 | 81, 88, 82 | 1, 0, 2 | 32.7, 34.7, 33.9 |
| | With the port | 1.21, 1.24, 1.18 | 30, 34, 33 | 0; but 11 in the warm-up | 27.6, 28.7, 27.6 |
| 9702 to 9704 | 76e21036 | 1.32, 1.30, 1.47 | 69 to 104 | | |
| | With the port | 1.14, 1.16, 1.16 | 29 to 32 | | |

## What each change gains

| Change | By itself | Kept |
| --- | --- | --- |
| Runs | The uplinks carry 95 to 99% in the middle. A tenth less processor time, since paths stay warm and fewer are served at once | Yes |
| Ignoring a host's first rates in a rush | Even racks, as above. Not timed by itself | Yes |
| An attempt that was served out of turn goes back to waiting | It used to send each regrowth for the rest of the drain. About 0.5% fewer bytes | Yes |
| A device's lead leaves out the wait for the link | Loads of 50 ms were timed at hundreds in the first seconds, so state went seconds early. With the last two, 1.4% fewer bytes. On starved hosts the lead is still too long | Yes |
| Reno on a link with one channel | In the slowest 2% of pauses, the last state takes 12 ms and not 22. Cubic had left slow start with room for one window | No |
| The busiest hosts make up their shortfall | They got 14 MB/s of a share of 19, and finished alone. Their rack's uplink now stays full until the last second or two, which is worth about 0.6 s. Timed only together with Reno | No |
| Sharper weights, for the same end (b8288c9d) | Not timed. The API then named the wrong bottleneck, and tenants kept under 0.4, in the simulator | No |
| The shortfall behind any queue | Tenants kept 0.39 in the simulator | No |
| Opening attempts over five seconds | The first second carried 54% and not 34%, and the next three lost as much. The processors are full either way | No |
| No pacing; a queue of 4 ms; no shares of a destination | Nothing that this noise could show. Simulated tests failed with the last | No |

**The cost of runs.** A source that meets a slow destination has more VMs there. On `shapes/mixed-destinations`, seeds 31 to 33, side by side on a busy machine, 1.39, 1.49 and 1.38 became 1.43, 1.44 and 1.35,
but 44 to 51 attempts were lost and not 20 to 40. With runs from the first VM, simulated drains onto thin links missed their limits; we take it that a source must have seen a faster path for
redirection to act. So its first three VMs are spread. `crowd` and `slow-loads` did not change.

**The cost of Reno and the shortfall.** None showed in the drain times of `short-queues`, `few-spares` or `real-network`, on two or three seeds. On `capped.toml` with one tenant flow at 2 ms, tenants kept 0.47 to 0.59 and not
0.52 to 0.63, and the longest pause was 67 to 116 ms and not 44 to 68. Both rules are meant to be off beside a host's own tenants, so we cannot explain that.

## What was left

- **The start** loses 1 s when all goes well. In three of the last six runs it lost 3 to 6 s: agents ran 150 ms late, up to 15% of hosts took their own handshakes for tenants,
  and in two runs links went down and attempts were lost. Whether stolen cores alone did that is not known. We would first keep `Contention` from adding connections before any state has flowed.
- **Processors.** The hosts' 27 cores are 90% busy: a quarter each for sources, destinations, VMs and the emulated delay. So any stall empties the queues. On 32 busy Intel cores, where a GiB costs 17 s, runs
  alone gave 1.11, though with only 1,644 migrations at once. 00dfcc2's 1.15 had 32 cores for the hosts; we did not run it again.
- Headers and state that is sent again now come to 1.085.

[a-drains-processor-time](a-drains-processor-time.md) goes on from there.
