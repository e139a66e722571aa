# A controller that ran through a restore forgot a revocation

**How it showed.** A controller refused a stolen certificate while the store was away. After the restore, with the host's agent
down, it accepted it. A tester of the fix for a revoked certificate that got in before the hosts found it.

**Cause.** A controller starts again on a store that has lost writes, and dropped its list.

**Fix.** It hands the list to its next self, which makes the lost revocations again as a host's list would. At most 120 kB of it
is kept.

**Test.** The script of this name.
