# gRPC failed a sound connection with "No such file or directory"

**How it showed.** A full run failed `test_racing_repeats_on_two_controllers_start_one_migration`, whose eight clients connect at
once. Eight channels to a bare gRPC server, with nothing of Baton's, brought it back in 29 of 600 new processes.

**Cause.** gRPC 1.51 calls `connect()`, registers the descriptor under a mutex, and only then reads `errno`
([mended in a later version](https://github.com/grpc/grpc/pull/35064)). The first time in a process that a second thread waits for
one of Abseil's mutexes, Abseil opens `/sys/devices/system/cpu/cpu0/tsc_freq_khz`, which few kernels have. If that happens
between the two, gRPC finds `ENOENT` in place of `EINPROGRESS`.

**Fix.** Abseil keeps the answer, so each process now asks for it before it connects: the programs in `src/security/grpc.cc`, and
the tests and tools in `tools/workload/grpc_errno.py`. Then 0 of 600 failed. No call is repeated for this.

Baton's own programs try a failed connection again, so there it could only cost time; that was never seen. Both fixes call an
internal function of Abseil, and can go with gRPC 1.51.

**Test.** `GrpcThreads.DoNotFindAFileMissingWhenTheyFirstWaitForAMutex`.
