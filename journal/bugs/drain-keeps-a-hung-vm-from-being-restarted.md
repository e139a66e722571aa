# A drain kept a hung VM from being restarted or deleted

**How it showed.** A VM's process hung, and its host was drained. The migration missed its deadline and stayed `cleaning_up` for good. `vm restart` was refused,
and `vm delete` never finished. Found by an independent test of the operator's tools.

**Cause.** A source is clean only once its process has put the attempt behind it, or is gone. Both orders that could have ended the process waited for the migration.

**Fix.** Cleanup still waits, but an operator can end a process that its host reports as not answering. To the migration, that is a crash of its source.

- `vm restart` is accepted once the migration is cancelled or cleaning up. `--elsewhere` is still refused, since no VM is given to another host while it has a migration.
- For `vm delete`, the planner withdraws an attempt that is not armed, and lets go of the VM without waiting for its source. The migration fails once the process is gone.

**A hang in the pause.** A process that hung between sending its last state and giving the VM up still held the attempt open, and a deletion with it (`vm-that-hangs-in-its-pause-cannot-be-deleted`).
If it was restarted while its destination was down, the VM stayed in doubt. We first meant to carry the deletion to the host while the attempt is open, which would have mended only the first.
Both came from asking the process for a promise that its agent can give: every grant goes through the agent that began the attempt. So that agent now closes the record once the process
is gone or has stopped answering, and writes the destination's end, which the next start needs. A process that wakes and says that it gave up is told to resume. `NEW_AGENT_GRANTS` in `tests/spin/handover.pml` shows what this rests on.
If the agent has restarted too, the destination must still refuse.

**Tests.** The script of this name, `drain-keeps-a-hung-vm-from-being-deleted`, `hung-vm-stays-in-doubt-without-its-destination` and `SourceWithoutItsProcess.*`.
