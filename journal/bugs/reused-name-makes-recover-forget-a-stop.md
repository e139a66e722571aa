# `vm recover` forgot a stop if the guest's name had been used again

**How it showed.** After the backup a guest was stopped and deleted, and another took its name. After a restore, `vm recover` booted the first.
An independent test of [an earlier fix](recover-takes-back-a-start-that-the-backup-has.md) suspected it.

**Cause.** The host read only the name's newest claim. That was the other guest's, so it went by the backup.

**Fix.** For a recovered guest it reads back to that guest's own newest claim (`Claimant::look_back_for`). So a start is found as well as a stop. A missing or damaged
claim ends the search, and the backup decides. Only the choice between booting and staying off rests on this: the claim for a boot still follows the newest of all.

**Tests.** The script of this name, and `GuestWhoseNameWasReused`.

**Cost.** At a recovery, one read for each claim that other VMs of that name have made since.
