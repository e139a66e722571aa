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

An independent test of that fix found four gaps. Each has a script.

| Script | What was missing |
| --- | --- |
| `restore-lets-a-cancel-return-a-failed-host` | A failed host came back as one that no worker had had. It now comes back as failed, even to a rollout that is over |
| `repeated-rollout-gives-a-held-host-to-a-second-worker` | A new rollout ignored a bare cordon. That host is now blocked |
| `restored-lease-stalls-a-rollout` | A host that was leased in the backup, and had VMs again, stayed `ready` for ever. It is emptied afresh once that lease has ended |
| `host-added-since-the-backup-stays-cordoned` | It got a bare cordon before it was registered, and a step afterwards. The step now replaces that cordon |
