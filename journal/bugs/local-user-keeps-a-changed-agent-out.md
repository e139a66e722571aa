# Any account could keep an agent out until a reboot, if the host's agents had differed (partly open)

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

**Still open.** An agent that has no claim to go by still counts every lock:

- the first after a change of user, an upgrade from a version without the claim, or a restore, and one that starts before a rollback has
  been ruled out;
- each one up to the first that finds no VM of another user or namespace left;
- every one, if `/proc` has `hidepid` or hides `/proc/locks`, or each has a new container.

The lock may then really be that of a VM under a user that the agent knows nothing of
([restore-hides-another-users-vms](restore-hides-another-users-vms.md)). Finding its holder would not help: any account can run the same
program with the same lock. To ignore it could run a VM twice, so this was left. The agent says that it is refused. End the process that
holds the lock. `local-user-keeps-the-first-changed-agent-out` shows it, and is expected to fail.
