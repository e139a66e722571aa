# The time that the tests take

**Problem.** `scripts/test` took 58 minutes on 32 cores, and 71 in CI. Most of that was waiting: one stage after another, and few
cluster tests at once.

| Minutes | Before | After | Runs beside |
| --- | --- | --- | --- |
| Build and lint, with warm caches | 2 | 0.2 | |
| Reproductions, Spin, mutants and other Python tests | 27 | 6.2 | The next two rows |
| C++ tests | 2 | 5.2 | |
| clang-tidy, fuzzers and the sanitizers' builds | 2, and part of the next row | 7 to 20 after a change to a `.proto` | |
| The sanitizers' tests | 12 | 10 | Each other |
| Timed tests | 14 | 4.1 | Nothing |

The later figures are from a machine that had other work. No check was deleted, and no limit changed.

**What helped**

- One pool of 48 workers for all untimed Python tests, longest first. Each worker has its own loopback, mounts and process ids.
- Four lanes of eight cores for the timed tests. Three reproductions that hold real time to a limit moved there:
  `large-store-cannot-be-backed-up`, `longer-deadline-is-ignored` and `deleted-vm-blocks-a-drain`.
- clang-tidy skips a file that has passed with the same flags and headers, which Ninja's dependency log names.

**What overlapping broke**

- A store's `syncfs` waited behind 8 GB of the compilers' output, for up to half a minute. The pool now keeps its files in memory,
  though [the first try at that did nothing](bugs/builds-stall-the-disk-of-cluster-tests.md).
- Linux shares processors out by session. Every local cluster has sessions of its own, so all of CTest's cases together got the share of
  one agent, and a store's test timed out. Each case and each worker now has a session.

**What lost.** Precompiled headers took two files from 11.9 and 13.4 s to 9.2 and 10.5 s. That is too little for what they ask of the
compiler's cache. Twice as many sanitized cases at once saved two minutes, but starved the store's longest test and one of the link's.
The fuzzers got almost no inputs at the lowest priority, so they run by themselves.

**The bottleneck** is the compiler. A change to a `.proto` rebuilds nearly everything three times, and has clang-tidy read it again.

**Without root**, on a busy machine: `unit system timed` on 16 cores passed 2,381 tests and skipped 514, in 12 minutes. On 2 cores,
`quick` passed, but took 35 minutes. The whole suite has not been run on 2 cores.

**Seen once, at a load of about 200**

- `test_an_idle_vm_begins_a_new_journal…` failed. [A checkpoint had added an input](bugs/checkpoint-fails-the-test-of-an-idle-vm.md).
- In `silent-controller-holds-a-restarted-new-host`, a new host was not up within 30 s. We guess that another socket took the port
  which the script had picked for it. The script now prints that host's log, and takes ports from outside the kernel's
  ephemeral range. It then passed 40 runs of 40, six scripts at a time on four busy cores.

**The overlap was later given up.** [Builds beside the pool](bugs/builds-stall-the-disk-of-cluster-tests.md) probably failed a run of CI. The C++ tests, the pool
and the timed tests now run in turn. The Spin models, the simulator's mutants, the sanitizers' builds and clang-tidy follow together.
The pool has 32 workers. In the first such run, on a machine that had other work, the C++ tests took 87 s, the pool 718 s and the timed
tests 375 s. The price is time, and that the cluster tests no longer meet the chance load of the compilers.
