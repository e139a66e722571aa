# The tests on eight cores

CI's machine went from 32 cores to 8, with 32 GiB and 90 minutes. `scripts/test` would have taken hours there.

## What was measured

One run of each stage of 7f6ed569, on such a machine:

| Stage | Took | Cores busy |
| --- | --- | --- |
| The build with tests, with no cache | 14 to 20 min | All |
| `unit`, 8 at once | 7 min | 40% |
| `system`, with 16 workers | 24 min | 85% |
| `system`, with the 3 workers that the script chose | About 2 hours, by estimate | |
| `timed`, in one lane | 26 min | 14% |
| The models | Stopped after 4 min, at 17 of 251 | All |

The sanitizers and the fuzzers need three more builds.

## Options

| Option | Result |
| --- | --- |
| Narrower lanes for the timed tests | Not tried. Their limits were set for eight cores each, so it would have changed the tests |
| A precompiled header of the standard library, Protobuf, Abseil and fmt, and `-O0` | On `drainer.cc`: 13.7 s with `-O2`, 11.8 with `-O0`, and 10.3 with both. The guess had been a quarter of the time. But most of it goes to the project's own headers and generated messages, and to instantiating templates. Dropped |
| Two commands | Chosen |

## What was chosen

- **`scripts/test`** keeps what finds a broken change: lint, the C++ tests, the cluster tests, and the timed tests that check the promises under faults.
  **`scripts/test large`** has the rest, with every limit, workload and seed as it was. `test_stages.py` shows that no Python test falls between them.
- **Workers follow from a test's needs.** A cluster test took 0.43 of a core on average. It is allowed 0.8, which gives 10 workers here. The first choice was 13. But the longest tests start first and compute the most, so the load then stood at over 40, and a test of an emulated guest took 87 s, where one of its waits allows 120.
- **Steps no longer overlap.** Each of the large command's fills the machine, and three builds at once would not fit 2 GiB a core.
- **clang-tidy checks what has changed** since its last full pass: each changed source, and one user of each changed header. It can miss a finding that a changed header causes in an old source, which the large command then shows.
- **A passed test's files go at once.** They had filled 12 GiB of `/dev/shm`.
- **Built releases live in the user's cache,** by commit, so a fresh clone does not build them again.

## What it costs

CI no longer runs about 80 timed tests, the models or the sanitizers. A change that breaks one is found only by the large command.
