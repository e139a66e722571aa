# A VM on one host of a pair stopped the other's

**How it showed.** One of a pair died, and was given a VM before that was noticed. From then on no new VM started on the other.
A tester of that fix found it.

**Cause.** [In a pair](most-voters-miss-a-migration.md), the host that is to run a VM is witness enough. But that was decided
for all waiting VMs together, with one revision.

**Fix.** The quorum's record has a revision for each host that has synced without its partner, and that counts only for the VMs
that are to run there.

**Test.** The script of this name.
