# A rollout's dry run passed a VM that could not move

**How it showed.** A VM's devices took longer to stop than its policy allowed. A drain's dry run said so, but a rollout's exited with 0, and the rollout then blocked. Found by an independent test of the clients.

**Cause.** A rollout's dry run looked only for room.

**Fix.** It makes a drain's dry run for each host, with the rollout's settings and overrides. So it also finds deadlines that are too short, stuck or unrecorded VMs, and absent voters,
and it [counts arriving VMs](dry-run-fails-where-the-drain-would-finish.md). All the hosts share one look at the fleet.

**Tests.** The script of this name, and `RolloutTest.ItsDryRunFindsWhatADrainsDoes`.
