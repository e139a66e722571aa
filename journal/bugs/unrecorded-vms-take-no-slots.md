# After a restore, a host was given more VMs than it had slots

**How it showed.** Its unrecorded VMs took no slot, so it looked empty. A tester of the clients found it.

**Cause.** Placement counted only records.

**Fix.** It counts the other copies that a host lists too.

**Test.** The script of this name.
