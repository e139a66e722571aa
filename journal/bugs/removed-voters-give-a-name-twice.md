# Voters that were removed without a fence let a name be given twice

**How it showed.** Two hosts of three were removed, and the last was given a new VM. After a rollback the name was given out
again, and both VMs ran. A tester of the fixes to the voters found it.

**Cause.** That of [removed-voters-run-a-vm-twice](removed-voters-run-a-vm-twice.md).

**Fix.** As there.

**Test.** The script of this name.
