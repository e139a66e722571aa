# ThreadSanitizer with a gRPC that was not built for it

**Problem.** Debian's gRPC synchronises through Abseil's mutexes and its own atomics, which ThreadSanitizer cannot see in
an uninstrumented library. Every hand-off between threads looks like a race. With no suppressions the first run failed 42
of the 143 C++ tests of the time, with over 60,000 reports.

| Option | Result |
| --- | --- |
| Build gRPC with the sanitizer | Not tried: the project uses only Debian's packages |
| Suppress every stack with `grpc::` in it | Not tried: our reactors always run under such a frame, so races in them would be hidden, and they are the ones most worth finding |
| Ignore calls made by the libraries, and mark "an operation starts before it completes" | 5 reports in a real drain; the store's tests still failed |
| Also suppress stacks that pass through `libgrpc.so` itself | 6 reports in a drain, all where gRPC hands `OnCancel` or `OnDone` to its executor |
| Also mark `gpr_mu` as a mutex | No report in a drain; 1 of 380 tests failed, on a `grpc::Alarm` |
| Also mark the start of an alarm | Chosen. No report in 393 tests or a drain |

**Chosen.** `tests/sanitizers/grpc_handoffs.cc` stands in front of eleven of the libraries' functions, in that build only, and
`tsan.supp` names libraries, not any function of ours.

**Cost.** All operations share one token, so the sanitizer believes in more ordering than there is, and can miss a race
between two threads that both call gRPC often.

**Wrong guess.** We expected reports only from inside the libraries. But the linker also gives them our instrumented
copies of `std::string`'s inline functions, which `called_from_lib` does not cover.

**One library was missing from the list.** CI failed once, and a loop under load on 2 of 340 runs. gRPC's timer thread
builds a connection's error as an Abseil `Cord`; a call that failed with it drops the last reference when we destroy
its context. The count is an atomic inside Abseil. Both accesses are `new` and `delete` in `libabsl_cord_internal.so`,
to memory that our code never sees, and only `libabsl_cord.so` was listed.

**Two counts were invisible too.** The sanitized drain failed 2 of 348 runs, on a watch that was cancelled. A server's
call counts down to `OnCancel` and to `OnDone` with atomics, in inline functions of which both we and the library have
a copy. Opening and cancelling watches for 20 s gave over 100 reports in four controllers; with those two counts
marked, none.

Running the API's and the command line's tests on the sanitized programs, which CI does not do, showed two more that
the drain could have met: the `absl::Mutex` in a reactor, and the count in an `absl::Status`. There were 53 reports in
116 tests, and none once both were marked.
