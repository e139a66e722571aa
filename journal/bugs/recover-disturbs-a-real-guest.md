# `vm recover` booted a stopped guest, and rebooted a running one

**How it showed.** After a restore, `vm recover --all` booted a guest that had been stopped since the backup. `--earlier-journal` ended a running real guest,
and booted it from the same disks. Both were found by an independent reading of the code.

**Cause.** The first went by the backup's `power` alone. The second counted a journal as set aside, though a real guest has none.

**Fix.** The host reads how the guest's last run ended on the shared storage, and reports a stop instead of booting it. The second is refused.

**Test.** `tests/qemu/test_orders.py`.
