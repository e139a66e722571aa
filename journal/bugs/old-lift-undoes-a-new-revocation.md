# An old lift undid a newer revocation

**How it showed.** An operator repeated a revocation that a host had brought back after a restore. After a second restore, a
host that had been away showed an earlier lift, and the stolen certificate worked again. A tester of the fixes to pauses and
revocations found it.

**Cause.** The repeat [kept the old time](lifted-revocation-comes-back.md), which that lift names.

**Fix.** The repeat gets a new time, and the same write marks the old one as lifted.

**Test.** The script of this name. `lifted-revocation-comes-back` still passes.
