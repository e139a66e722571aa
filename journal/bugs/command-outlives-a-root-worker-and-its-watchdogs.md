# A command outlives a root worker that is killed with both of its watchdogs

**Open.** Found by reading the fix for `command-of-another-user-outlives-its-worker`.

**How it shows.** All three processes get SIGKILL. What the command has started lives on, and the host goes to another worker at the end of the lease.

**Cause.** A worker that may kill any process counts on its watchdogs, and does not mark its lease.

**What was tried.** Commit 494ffd80 marked every lease, and the script passed. It was undone: no controller can tell this case from the death of the worker's
machine, so every such death would then need an operator, where the manual promises that the host goes to another worker. A pid namespace would end the command
with its watchdog, but hides the machine's other processes from it.

**Test.** The script of this name, which is expected to show the bug.
