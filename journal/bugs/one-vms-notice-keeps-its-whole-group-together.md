# One VM's notice kept its whole group together

**How it showed.** Three VMs of a group came to share a rack. One had a move queued for the next day, and the other two stayed together until then. Found by an independent test of [the repair of groups](group-stays-together.md).

**Cause.** Each VM looked only at the first other one, and waited if that had any migration.

**Fix.** A VM waits only if every other one beside it will leave about as soon as it could.

**Test.** The script of this name, and `GroupRepairTest.TheOneThatAsksForNoNoticeMoves`.
