# A wait for notice counted as a stuck drain

**How it showed.** `BatonDrainStuck` fired while a drain only waited for a VM's notice. Found by an independent test of drains.

**Cause.** The standstill counted from the last move.

**Fix.** It is now no longer than the time for which some VM has been allowed to move.

**Test.** `AWaitForNoticeIsNoStandstill`.
