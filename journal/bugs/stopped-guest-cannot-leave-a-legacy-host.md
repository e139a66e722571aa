# A stopped guest could not leave a legacy host

**How it showed.** Its drain ended incomplete with `incompatible`, though the move would have sent nothing. Found by an independent test of migrations.

**Cause.** A device that can regrow required the reusable protocol, whether or not the guest ran.

**Fix.** A VM with no process needs only what it needs to start, in dry runs too.

**Test.** The script of this name.
