# Any account could keep an agent out until a reboot, if the host's agents had differed

**How it showed.** After an agent's user had changed, another account's lock kept every later agent out. It was the same after an
upgrade or a restore, until the host rebooted. It was on the round's first list of bugs.

**Cause.** An agent ignores other accounts' locks only if the host's record says that all the host's processes have its own user and
namespaces. Once that claim had been dropped, nothing made it again.

**Fix.** An agent makes the claim afresh if it can prove it:

- While it held its own lock, it counted every lock of the host on the whole machine, in a `/proc/locks` that showed its own, and found
  none but those of the VMs that it has adopted. So the host has no other process.
- `/proc` shows each of those VMs' processes with the agent's real user, and holding that VM's lock on the agent's user namespace. So
  a later agent with the same user and namespaces finds them, whatever its `--run-dir`.

Any error means no claim. A restored or doubtful record still loses its claim in the challenge.

**Tests.** `local-user-keeps-a-changed-agent-out` and `local-user-keeps-the-agent-out-after-a-restore`. That it does not claim too much:
`adopted-vm-of-another-user-is-overlooked`, `AProcessIsInScopeOnlyAsTheVmWhoseLockItHolds` and
`AProcessIsNotInScopeIfItLacksTheLockOnTheUserNamespace`.

**Cost.** Such an agent reads a few files of `/proc` for each VM.

**The first agent** after a change of user or a restore still counted every lock. Now the record names a set of users, and an agent searches the processes of
those and of its own. Where the store may have lost a run, the users come from the runs on the shared storage, which lists each before it starts a VM.
`local-user-keeps-the-first-changed-agent-out` and `local-user-keeps-the-first-agent-out-after-a-restore` show it.

**What is left.** An agent counts every lock where it cannot see the earlier processes, or learn whose they are: from another container, with `hidepid`, after an
agent of 0.1.0, or after a restore if the storage is down or the backup lacks the host. The lock may then be a VM's, and to ignore it could run that VM twice.
An agent that is not root knows a former user's processes only by their names, so a stranger's lock counts while VMs of that user run.
`local-user-keeps-a-containers-agent-out` shows the case of a container, and is expected to fail.
