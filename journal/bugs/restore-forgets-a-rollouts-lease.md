# A restore put a host back into service while its rollout's command ran

**How it showed.** The store was restored from a backup that was older than the host's cordon. The empty host took new VMs, and the command
rebooted it under them. Found by reading the code, and then reproduced.

**Cause.** The lease and the cordon were only in the store. A worker of `--exec` learns of their loss at its next renewal, and one of
`rollout next` never.

**Fix.** A controller adds the host's hold to the store position that the host keeps on its disk, from when the host is empty. A host that
shows a hold of an earlier generation is admitted only once the store has it again: as a step with its lease, or as a bare cordon if the
rollout is lost too. Revocations come back in the same way. Agents needed no change, since they keep a position whole. To cordon every empty
host after a restore would have been simpler, but takes away the room that recoveries need.

**Test.** The script of this name, and two tests in `tests/cli/test_rollout_commands.py`.

**Cost.** Three syncs of a small file for each host of a rollout. A bare cordon waits for an operator. [The
manual](../../docs/rollouts.md#after-a-restore) has what a host cannot bring back.
