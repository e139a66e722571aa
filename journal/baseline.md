# The baseline

Later versions are measured against **ab97478**, whose subject starts `baseline:`. It is the first whole system: it
drains a host on per-device acknowledgments, and its checker is shown to catch three broken builds.

It was not built to be slow. The link scheduler ([sharing-a-link.md](sharing-a-link.md)) was designed before the
first byte moved, because it decides the shape of the agent, so the baseline already has it.

## Its figures

Seeds 701, 702 and 703, in turn with b5ddafd, on an idle virtual machine (32 cores, AMD EPYC). Each commit ran under its
own runner. [docs/results.md](../docs/results.md) has the other workloads and the plots.

| | Time, s | Drain over floor | Pause p99, ms | Sent over state | CPU, s a GiB |
| --- | --- | --- | --- | --- | --- |
| `drain.toml`, ab97478 | 20.5, 24.4, 22.0 | 1.126, 1.114, 1.110 | 23.4, 20.3, 20.6 | 1.056, 1.054, 1.054 | 22.9, 26.8, 23.2 |
| `drain.toml`, b5ddafd | 20.1, 24.1, 21.8 | 1.103, 1.100, 1.097 | 90.4, 72.0, 72.9 | 1.035, 1.036, 1.037 | 19.9, 19.7, 19.5 |
| `one-vm.toml`, ab97478 | 0.393, 0.396, 0.389 | | 2.95, 2.00, 2.47 | 1.001, 1.001, 1.002 | 2.52, 2.43, 2.38 |
| `one-vm.toml`, b5ddafd | 0.394, 0.376, 0.392 | | 2.31, 2.46, 2.21 | 1.001, 1.001, 1.002 | 2.53, 2.42, 2.37 |

## What b5ddafd gained and lost

- **`drain-2000.toml` got much worse**: 1.85, 1.56 and 1.71 times the floor, against 1.21, 1.17 and 1.17. It sent 1.21 to
  1.38 times the state against 1.07 to 1.08, and cost 50 to 57 CPU seconds a GiB against 35 to 38. A commit between the
  two had taken 1.114 on another seed and machine ([sending-less.md](sending-less.md)). The cause has not been isolated.
- **Both commits broke the pause budget there**, with no fault: b5ddafd in one run of three and the baseline in two.
  The pauses that were reported all began 20 to 22 s into the drain. Neither commit has a p99 under 100 ms.
- **`drain.toml` is 1 to 2% quicker, and its p99 pause more than three times as long**, which misses the 50 ms target.
- `deep-queues.toml` and `giant.toml` differ by 0.3% and 1%, too little to call a gain. `one-vm.toml` is within the
  baseline's range.
- **The lead over QEMU** is about threefold in time if its destination's start-up is counted, as the target says. QEMU's
  transfer alone took 0.37 to 0.61 s with 16 channels, so at best as long as Baton's whole drain.
- **With the faults of `faults.toml`**, one run of `drain-2000.toml` kept every promise through 48 faults, at 1.74 times
  the floor. Pauses that no fault touched had a p99 of 176 ms, as without faults. The longest of all was 13.8 s, and the
  outage after a heal had a p99 of 11.8 s, with every node's disk on one real one
  ([fault-workloads.md](fault-workloads.md)).

The run with faults and each point of the two series were run once; 2 and 8 devices were not run. `runs.jsonl` holds four
digits of each figure, and at most the first two violations of a run.

## After the fixes

Commit 5279dd0 has two fixes that came of that comparison (the last two rows of [bugs.md](bugs.md)). It was run on the same
kind of quiet machine, on seeds 711 to 713, without the baseline beside it. `docs/results.md` still shows b5ddafd.

| | Over floor | Pause p99, ms | Longest, ms | At once | Sent over state | CPU s/GiB |
| --- | --- | --- | --- | --- | --- | --- |
| `drain.toml` | 1.094, 1.100, 1.101 | 21, 22, 19 | 21, 26, 22 | 48, 53, 50 | 1.04, 1.04, 1.04 | 21, 21, 22 |
| `drain-2000.toml` | 1.92, 1.64, 1.68 | 190, 192, 173 | **305**, 280, 278 | 1,996, 1,953, 1,932 | 1.16, 1.37, 1.37 | 56, 55, 55 |
| The same, seed 702, on the development machine | 1.127 | 38 | 69 | 2,000 | 1.045 | 31 |

`drain.toml` is mended. **`drain-2000.toml` is not**, and seed 711 does not count, since it broke promise 5, again 21 s in.
So the second of the two fixes was not the cause, or not the whole of it.

The last row is the same code. That machine was 80 to 90% busy, and a GiB costs the quiet one about a quarter more CPU
even in the baseline, so we take it to be out of cores. What follows is a guess, and untested. The delay ceilings came
after the baseline. They answer a long wait for a core by shrinking chunks, which costs more CPU still; and a starved
controller then calls hosts unreachable and withdraws their attempts, which would be the extra bytes. We saw such
withdrawals, 413 of them, in one run beside other work, which took 1.41 times the floor. To try: run it under `taskset`
on 20 cores; let the smallest chunk grow with the best rate that the host has seen; and find what happens 20 s in.
