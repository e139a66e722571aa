# A drain kept a hung VM from being restarted or deleted

**How it showed.** A VM's process hung, and its host was drained. The migration missed its deadline and stayed `cleaning_up` for good. `vm restart` was refused,
and `vm delete` never finished. Found by an independent test of the operator's tools.

**Cause.** A source is clean only once its process has put the attempt behind it, or is gone. Both orders that could have ended the process waited for the migration.

**Fix.** Cleanup still waits, but an operator can end a process that its host reports as not answering. To the migration, that is a crash of its source.

- `vm restart` is accepted once the migration is cancelled or cleaning up. `--elsewhere` is still refused, since no VM is given to another host while it has a migration.
- For `vm delete`, the planner withdraws an attempt that is not armed, and lets go of the VM without waiting for its source. The migration fails once the process is gone.

**What is left.** A process that hangs between sending its last state and giving the VM up needs `migration cancel` and `vm restart` before `vm delete`. A deletion that comes first waits until
the process answers or is killed by hand, since the destination may yet get its grant. `vm-that-hangs-in-its-pause-cannot-be-deleted` shows that, and is expected to fail. The deletion would have to reach the host while the attempt is open, which was not built. Under an agent of 0.2.0, any deletion of a hung VM in an attempt waits.

**Tests.** The script of this name, and `drain-keeps-a-hung-vm-from-being-deleted`.
