# A rollout's command outlived its lease

**How it showed.** A worker whose command ran under `timeout` was interrupted. The command lived on, and rebooted its host under four guests
after the rollout had finished. Found by an independent test of rollouts.

**Cause.** The watchdog killed only its own process group, which `timeout`, `setsid` and job control all leave. Also, any refusal of
`TakeRolloutHost` made the worker exit, which killed its other commands in the middle of their work.

**Fix.** The watchdog is now the shell's parent and a subreaper, with a second one above it in case it is killed. Each kills its
descendants, parents first, until it has no child left. The worker reports a host only once both have exited, and itself exits only when it
has no command. A cgroup or a pid namespace would also survive the loss of both, but needs privileges that a worker may lack, and a user
namespace breaks `sudo`.

**Test.** The script of this name, and `tests/cli/test_rollout_commands.py`.

**Cost.** A command can leave no daemon behind, not even ssh's `ControlPersist`. A process of another user cannot be killed: a living worker
waits for it and keeps the lease, but a dead one cannot.
