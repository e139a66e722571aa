# A failed migration from a cordoned host left its VM on the destination

**How it showed.** **How it showed.** A VM that no host could start was migrated from a cordoned host. The destination
could not start it either. The migration was `FAILED`, but the VM stayed there, and would start there once that host was
repaired.

**Cause.** **Cause.** Such a migration gives the VM away at once
([failed-migration-moves-the-vm](failed-migration-moves-the-vm.md)). The source then counted as empty, so it could be
filled, or be called safe to reboot, and could not take the VM back.

**Fix.** **Fix.** The VM's record names the source as its `fallback` until the migration ends. Like every host that a
record names, it keeps a slot and is not safe to reboot, and its drain goes on. So the VM can always go back, unless the
source is fenced.

**Tests.** **Tests.** The script of this name, and `a-source-is-not-safe-while-its-vm-may-come-back.py`.

**Cost.** **Cost.** One field in the record. A host cannot be drained of a VM that no host can start, until that VM is
repaired or deleted. While the destination is away, the source is not safe to reboot.
