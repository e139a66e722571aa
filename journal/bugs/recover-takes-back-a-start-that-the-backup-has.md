# `vm recover` left off a guest that had been started

**How it showed.** A stopped guest was started while its host was off, and the store was backed up and restored. After `vm recover` it was stopped.
Found by an independent test of the fix for [guests that boot again](switched-off-guest-boots-again.md), which caused it. A guest that was started after
the backup, and died with its host, stayed off too.

**Cause.** A recovery gives the record a new lineage, so its epochs could not be compared with those of the claims.

**Fix.** The record keeps the backup's lineages, its epoch and whether it had the guest stopped. The host boots the guest unless the later of that and the newest claim
is a stop. An older agent would boot without looking, so while one is in service a guest that the backup has stopped stays so.

**What is left.** A start after the backup that no host carried out leaves no trace. [Two more cases](recover-reads-only-the-newest-claim.md) were fixed later.

**What the fix broke.** An independent test found three faults: `recover-boots-a-guest-that-never-ran-since-its-stop`, `recovered-stopped-guest-waits-for-room` and
`start-after-recover-is-refused`. Now a process that fails to start says so in its end file, a guest with no host stays stopped, and a start need not wait for the host's report.

**Test.** The script of this name, `RecoveredGuest.BootsUnless…` and `test_a_recovery_boots_a_guest_that_was_started_since_the_backup`.
