# A failed migration moved its VM

**How it showed.** A VM that could not start was migrated to a host that froze just then. The migration failed at its
deadline, and the VM started on the destination afterwards. A cancel was refused as "already finished" while the
migration was listed as running.

**Cause.** Such a migration has no state to send, and gives the VM to the destination at once. The deadline still
applied after that, though nothing could take the VM back.

**Fix.** Giving the VM away is a point of no return, like a grant. The migration then ends only when the destination
runs the VM, has failed to start it and is not trying again, or is fenced. After a failed start the VM goes back to its
source in the same write. That host keeps its slot meanwhile
([a later fix](failed-migration-from-a-cordoned-host-moves-the-vm.md)). A cancel is told that it is too late.

**Tests.** `failed-migration-moves-the-vm.py`. `test_a_failed_vm_can_be_moved_and_the_move_completes_only_if_it_then_runs`
relied on the VM staying at the destination, and now checks that it is back at its source.

**Cost.** Such a migration can outlast its deadline, while it waits for its destination to return or to be fenced.
