# A mount that fails near the pause holds the VM's writes

**How it shows.** [The review of claims](../reviews/claims.md) left it open. If a destination's mount fails within 2 s of the pause, a simulated VM runs there and confirms no write until the mount is mended.
It says why, and nothing is lost. A real guest's disks are on that mount, so it could not write in any case.

**Cause.** The journal takes a VM's writes only from its recorded owner, and the destination records itself only once it has claimed alone.

**Tried.** We let it record itself as soon as the storage had failed or been silent for 5 s. In the simulator, 7,041 migrations then broke no other promise, but only with the checks of claims switched off.
It gives up the rule that the storage hears of each step before the store does. The claim would still name the source, so after a rollback that host's old copy could resume though the VM had confirmed writes elsewhere. It was not kept.

**Left to try.** The source, whose mount may be sound, could write the destination's claim for it. That needs a new frame or a field in the record, and a new Spin model.
It was not built. The destination could mark none of the writes that it then confirmed, so it would trade a wait for [writes that an unseen rollback can lose](unseen-rollback-starts-an-old-journal.md).
With no word from the source, as in the test, no fix is safe: `CONFIRMS_BEFORE_CLAIMING` in `tests/spin/claims.pml` loses a write.

**Now.** No simulated VM [confirms a write](../marking-before-confirming.md) on a failed mount, so this is the rule. `ClaimedHandover.AVmThatArrivesAsItsMountFails…` checks that its writes are taken afterwards.
