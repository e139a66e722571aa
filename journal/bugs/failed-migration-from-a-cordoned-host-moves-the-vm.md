# Open: a failed migration from a cordoned host leaves its VM on the destination

A VM that no host could start was migrated from a cordoned host. The destination could not start it either. The
migration was `FAILED`, but the VM stayed there, and would start there once that host was repaired. No data is at risk.

Such a migration gives the VM away at once ([failed-migration-moves-the-vm](failed-migration-moves-the-vm.md)), and a
source that is cordoned or full cannot take it back.

Two fixes were thought through, and neither was built. Giving the VM back through the cordon puts it on a host that may
have been called safe to reboot, so the source would have to keep its slot, and stay unsafe, until the destination has
answered. That needs a new kind of entry in the VM's record. Keeping the migration running until the VM starts somewhere
would leave the VM impossible to delete, and its drain unfinished, for as long as no host can start it.

The script of this name shows it, and is expected to fail.
