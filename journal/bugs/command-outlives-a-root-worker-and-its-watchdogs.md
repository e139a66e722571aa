# A command outlives a root worker that is killed with both of its watchdogs

**Fixed,** at first only for the shell's process group, and [later for every other](../ending-a-rollouts-command.md). Found by reading the fix for `command-of-another-user-outlives-its-worker`.

**How it shows.** All three processes get SIGKILL. What the command has started lives on, and the host goes to another worker at the end of the lease.

**Cause.** A worker that may kill any process counts on its watchdogs, and does not mark its lease.

**Fix.** The watchdog alone holds both ends of a pipe, each set to send the shell's group SIGKILL when the other closes. So the kernel ends that group as the watchdog dies.
A worker that marks its lease has no such pipe: the kernel lets user 0 send that signal without `CAP_KILL`, and such a worker waits for other users' processes.

**What was tried for the rest.** Commit 494ffd80 marked every lease. It was undone: no controller can tell this case from the death of the worker's
machine, so every such death would then need an operator, where the manual promises that the host goes to another worker. A pid namespace would end the command
with its watchdog, but hides the machine's other processes from it.

**Test.** The script of this name, and `test_a_process_outside_the_shells_group…`.
