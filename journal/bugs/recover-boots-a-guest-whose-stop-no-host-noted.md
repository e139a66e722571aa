# `vm recover` booted a guest whose stop no host had noted

**How it showed.** An operator stopped a guest whose host or storage was away, and the store was lost before that returned. It was a known issue, [argued to have no fix](recover-reads-only-the-newest-claim.md#a-stop-that-no-host-has-heard-of). A review of the known issues doubted that.

**Cause.** The store had the only trace.

**Fix.** Every controller keeps the stopped guests in its state directory, and `StopVm` answers once its own has been synced. After a restore each adds them to the records that lack them, and the guest's host weighs that stop against the claims, as it does the backup's. [The options](../old-wishes.md).

**Test.** `tests/qemu/test_restore.py`, `KeptStop`, `OldWishesTest.AControllerPuts…` and `GuestWhoseRestartFailed.StaysOffIfItWasStoppedWhile…`.

**Cost.** A new file, `CLUSTER.stops`, of about 60 bytes for each stopped guest, which is replaced whole. A stop waits for one sync, for about a second at most. A controller without TLS now uses its state directory too.

**What is left.** If every controller's disk is lost with the store, nothing has the stop.
