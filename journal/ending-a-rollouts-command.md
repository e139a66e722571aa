# The kernel ends all of a rollout's command

## The problem

If a root worker and both of its watchdogs were killed, the kernel ended only [the shell's process group](bugs/command-outlives-a-root-worker-and-its-watchdogs.md).
A process under `timeout` or `setsid` lived on, and could reboot a host that another worker had returned to service. More watchdogs would not end that. The kernel has to do it.

| Option | Why not, or why |
| --- | --- |
| Hold the host until a watchdog reports | Tried earlier. The death of a worker's machine would always need an operator |
| A cgroup | Something must live to write `cgroup.kill` |
| A pid namespace | The command's `kill`, pid files and `systemctl` would no longer mean this machine's processes |
| Trace every process, with `PTRACE_O_EXITKILL` | A process has one tracer, so `strace`, debuggers and LeakSanitizer would fail in a command |
| Refuse `setsid` and `setpgid` | `timeout` would then signal the whole command |
| **Tie each new group to the watchdog before it exists** | Chosen, and the only one of the last five that was built |

The pipe that killed the shell's group works for any group, even one that has yet to be made. A seccomp filter holds the two calls that make groups until the watchdog has such a pipe for the caller,
and for the child that it names. So each process is in a tied group at every instant, and the shell's own needs no special case. Once the watchdog is gone, both calls fail.

## What it costs

Each of those calls waits for the watchdog, and a signal whose handler lacks `SA_RESTART` can make it fail with `EINTR`. A group that is alive takes two descriptors.
A process has only one such listener, so a container runtime that the command itself starts cannot have its own. A worker that may not install the filter, such as root in an ordinary container,
marks its leases as one that is not root does, and its hosts are held. The filter does not know the calls of 32-bit programs.
