# The baseline

Later versions are measured against **ab97478**, whose subject starts `baseline:`. It is the first whole system: it
drains a host on per-device acknowledgments, and its checker is shown to catch three broken builds.

It was not built to be slow. The link scheduler ([sharing-a-link.md](sharing-a-link.md)) was designed before the
first byte moved, because it decides the shape of the agent, so the baseline already has it.

[final-figures.md](final-figures.md#the-main-number) times the release against it, under one runner.

## 2724b8d against it

Seeds 1401, 1402 and 1403, in turn, each commit under its own runner, on a virtual machine that ran nothing else (32 cores,
AMD EPYC), with 10 s of rest before each run. No run was repeated. Every run counts, and 2724b8d meets every target in each.
[docs/results.md](../docs/results.md) has every figure, and the plots.

| | Drain over floor | Pause p99, ms | Longest, ms | CPU, s a GiB |
| --- | --- | --- | --- | --- |
| `drain-2000.toml` | 1.106, 1.098, 1.104 | 18, 19, 18 | 22, 33, 126 | 25, 25, 25 |
| baseline | 1.226, 1.166, 1.178 | 130, 90, 155 | 255, 255, 284 | 39, 35, 36 |
| `drain.toml` | 1.095, 1.100, 1.103 | 12, 12, 17 | 15, 13, 18 | 16, 16, 19 |
| baseline | 1.113, 1.131, 1.116 | 20, 23, 21 | 24, 23, 22 | 30, 24, 27 |
| `deep-queues.toml` | 1.085, 1.085, 1.086 | 9.1, 9.6, 9.9 | 11, 10, 11 | 18, 18, 22 |
| baseline | 1.087, 1.089, 1.090 | 18, 18, 16 | 20, 21, 17 | 27, 25, 27 |
| `giant.toml` | 1.162, 1.191, 1.175 | | 4.8, 5.2, 5.4 | 5.0, 5.0, 4.7 |
| baseline | 1.246, 1.182, 1.180 | | 5.5, 6.9, 5.4 | 9.7, 5.8, 4.7 |

- **`drain-2000.toml` is 6 to 10% quicker**, with 78 to 88% off the p99 pause, and about 30% less CPU. `drain.toml` is
  1 to 3% quicker. `deep-queues.toml`, `giant.toml` and `one-vm.toml` take as long as they did.
- **The machine's own host was quiet**, so these runs do not cancel seed 901 below. The cores together waited for 7, 21
  and 25 s in this commit's turns, and 19, 49 and 15 s in the baseline's. We did not trace the pause of 126 ms.
- **Against QEMU**, `one-vm.toml` took 0.41, 0.43 and 0.40 s, and QEMU's best in the same turn 0.91, 1.18 and 0.96 s with
  its destination's start-up. Without it, QEMU's best took 0.40, 0.40 and 0.38 s, a little less than Baton's whole drain.
  Baton paused for about 3 ms, and QEMU for 9 to 17.
- **With the 48 faults of `faults.toml`**, `drain-2000.toml` kept every promise, at 1.74, 1.69 and 1.62 times the floor.
  Pauses that no fault touched had a p99 of 18 to 19 ms, and the longest was 47. The longest of all were 8.1 to 8.6 s. These
  ran afterwards, without the baseline, on another such machine, whose cores waited 2, 5 and 12 s a turn.

The runs with fewer migrations and devices were not repeated, so those rows and points in `docs/results.md` are still 8086fe8's.
Two changes to the programs came later, and are not measured here: 92209e0 (a source asks for stamps on its answers) and
53a34fe (an attempt may land on a newly drained host).

## 8086fe8 against it

Seeds 901, 902 and 903, in turn, each commit under its own runner, on a virtual machine that ran nothing else (32 cores,
AMD EPYC). No run was repeated. A run in bold broke the pause budget, and does not count.
`git show 2724b8d:docs/results.md` has every figure.

| | Drain over floor | Pause p99, ms | Longest, ms | CPU, s a GiB |
| --- | --- | --- | --- | --- |
| `drain-2000.toml` | **1.124**, 1.117, 1.127 | **195**, 28, 19 | **330**, 73, 35 | 26, 25, 24 |
| baseline | 1.216, **2.70**, **1.197** | 102, **645**, **193** | 256, **1,340**, **396** | 36, 52, 34 |
| `drain.toml` | 1.137, 1.105, 1.113 | 26, 16, 14 | 31, 18, 19 | 21, 19, 16 |
| baseline | 1.116, 1.119, 1.124 | 20, 21, 21 | 21, 22, 25 | 25, 29, 28 |
| `deep-queues.toml` | 1.097, 1.090, 1.087 | 19, 9.3, 9.4 | 20, 10, 9.5 | 23, 21, 17 |
| baseline | 1.091, 1.092, 1.091 | 17, 19, 17 | 20, 22, 18 | 26, 28, 29 |
| `giant.toml` | 1.706, 1.185, 1.174 | | 10, 5.8, 5.3 | 4.6, 4.8, 4.8 |
| baseline | 4.06, 1.197, 1.178 | | 15, 6.2, 5.1 | 11, 4.8, 4.7 |

- **`drain-2000.toml` is 6 to 8% quicker**, leaving out the baseline's worst run, with half the median pause and nearly
  30% less CPU. The other drains take as long as they did; two of them cost less CPU and have a shorter median pause.
- **Seed 901 misses two workloads' targets.** One pause in `drain-2000.toml` took 330 ms, and the p99 was 195.
  `giant.toml` took 1.7 times its floor. `one-vm.toml` took 1.31 s and 5.5 CPU seconds a GiB, no less than QEMU's
  5.3 to 5.6. Seeds 902 and 903 meet every target.
- **The machine's own host was busy.** Over each turn of about 200 s, its 32 virtual cores together waited for real ones
  for 710, 260 and 28 s in this commit's turns, and 321, 1,385 and 229 s in the baseline's. Each commit's worst
  `drain-2000.toml` came in the turn with its longest wait, and QEMU was slowest with seed 901 too. We take that for the
  cause, but have no finer record to prove it. No priority inside a machine helps when its core is taken away. It also
  means that the baseline had the worse luck, so its second run says little.
- **Against QEMU**, `one-vm.toml` took 1.31, 0.46 and 0.38 s, and QEMU's best in the same turn 1.95, 1.01 and 0.90 s with
  its destination's start-up, as the target says. Without it, QEMU's best took 1.20, 0.44 and 0.38 s: as long as Baton's
  whole drain. Baton paused for 2 to 3 ms, and QEMU for 9 to 16.

`runs.jsonl` holds four digits of each figure, and a run's first violation. The machine rested for 10 s before the runs
of `giant.toml`, `one-vm.toml` and QEMU only.

## 0aa286b alone

0aa286b differs from 8086fe8 only for paths over 5 ms long and for unequal deadlines, neither of which these workloads
have. So its runs are three more samples of the same behaviour, and do not cancel seed 901. They are seeds 911, 912 and 913,
without the baseline beside them, on a machine whose cores waited 23, 3 and 2 s a turn. Every run counts.

| | Drain over floor | Pause p99, ms | Longest, ms | Also |
| --- | --- | --- | --- | --- |
| `drain-2000.toml` | 1.142, 1.099, 1.096 | 28, 17, 18 | 72, 29, 33 | 2,000 at once; sent 1.03; agent 26 MiB |
| `drain.toml` | 1.116, 1.097, 1.092 | 13, 14, 13 | 16, 19, 16 | |
| `deep-queues.toml` | 1.089, 1.084, 1.085 | 9.4, 10, 9.9 | 9.5, 10, 10 | |
| `giant.toml` | 1.215, 1.157, 1.162 | | 5.3, 4.9, 4.6 | agent 25 MiB |
| `one-vm.toml` | 0.41, 0.39, 0.40 s | | 2.4, 2.5, 2.9 | 2.5, 2.3, 2.4 CPU s a GiB |

## Under faults, and as the work grows

8086fe8 on seeds 901 to 903, later, on another such machine, whose cores waited only 4 to 45 s a turn. Every run counts.

- **With the 48 faults of `faults.toml`**, `drain-2000.toml` kept every promise. Pauses that no fault touched had a p99 of
  25, 18 and 20 ms, and the longest was 78. Over all pauses the p99 was 120, 47 and 72 ms, and the longest 8.1 to 8.4 s:
  two kinds of fault freeze or cut off a host for 8 s in mid-pause. The outage after a heal had a p99 of 0.3 to 1.1 s.
- **The last few migrations set the drain's time there.** A migration's p99 was 43 to 45 s, against 41 to 42 without faults,
  but the drain took 66 s, 1.69 to 1.75 times the floor. We did not trace those few.
  The store loses power 55 s in.
- **From 20 to 200 to 2,000 migrations**, the median run's p99 pause is 9, 16 and 28 ms, a GiB costs 16, 26 and 25 CPU
  seconds, and an agent holds 24, 25 and 26 MiB.
- **From 1 to 16 devices**, the p99 pause stays at 12 to 16 ms, and a GiB goes from 13 to 17 CPU seconds.

## On the way

Two commits were regressions. These are their runs of `drain-2000.toml`, on the same kind of machine.

| Commit | Seeds | Drain over floor | Pause p99, ms | Longest, ms | CPU, s a GiB |
| --- | --- | --- | --- | --- | --- |
| ab97478 | 701 to 703 | **1.21**, **1.17**, 1.17 | 153, 115, 154 | **489**, **425**, 259 | 38, 36, 35 |
| b5ddafd, in turn with it | 701 to 703 | 1.85, **1.56**, 1.71 | 187, 201, 176 | 283, **408**, 261 | 57, 50, 53 |
| 5279dd0 | 711 to 713 | **1.92**, 1.64, 1.68 | 190, 192, 173 | **305**, 280, 278 | 56, 55, 55 |
| 04c2223 | 811 to 813 | 1.105, 1.090, 1.102 | 33, 30, 29 | | |

b5ddafd also had a p99 of 72 to 90 ms in `drain.toml`, which 5279dd0 mended ([bugs.md](bugs.md)). We expected the same
fixes to mend `drain-2000.toml`, and on the development machine it took 1.13 times the floor. It was out of cores on the
other: [short-of-cores.md](short-of-cores.md) has the cause, our wrong guesses, and the cure.
