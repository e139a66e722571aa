# A command outlived a root worker that was killed with both of its watchdogs

**How it showed.** All three processes got SIGKILL. What the command had started lived on, and the host went to another worker at the end of the lease.
Found by reading the fix for `command-of-another-user-outlives-its-worker`.

**Cause.** A worker that may kill any process counted on its watchdogs, and did not mark its lease.

**Fix.** Every `--exec` marks its lease, so its host is held until a watchdog or an operator says that the command has ended. The kernel could end the command
with its watchdog instead, but a pid namespace hides the machine's other processes from it, and tracing it keeps debuggers and sanitizers from working in it.

**Test.** The script of this name.

**Cost.** No controller can tell this case from the death of the worker's machine or container. That now needs `baton rollout release --force` for a root worker
too, as it did for any other. Each host takes two more calls.
