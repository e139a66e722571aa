# A drain kept a hung VM from being restarted or deleted

**How it showed.** A VM's process hung, and its host was drained. The migration missed its deadline and stayed `cleaning_up` for good. `vm restart` was refused,
and `vm delete` never finished. Found by an independent test of the operator's tools.

**Cause.** A source is clean only once its process has put the attempt behind it, or is gone. Both orders that could have ended the process waited for the migration.

**Fix.** Cleanup still waits, but an operator can end a process that its host reports as not answering. To the migration, that is a crash of its source.

- `vm restart` is accepted once the migration is cancelled or cleaning up. `--elsewhere` is still refused, since no VM is given to another host while it has a migration.
- For `vm delete`, the planner withdraws an attempt that is not armed, and lets go of the VM without waiting for its source. The migration fails once the process is gone.

**What is left.** A process that hangs after its attempt was armed needs `migration cancel` and `vm restart` before `vm delete`. A deletion that comes first waits until
the process answers or is killed by hand, since only the two hosts may end an armed attempt. That has no test. Under an agent of 0.2.0, so does any deletion of a hung VM in an attempt.

**Tests.** The script of this name, and `drain-keeps-a-hung-vm-from-being-deleted`.
