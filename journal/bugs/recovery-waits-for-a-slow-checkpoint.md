# A recovery waited minutes for a checkpoint on a slow disk

**How it showed.** Each read took a second. A VM of 48 MiB was still starting after 40 s, though its journal would have brought
it back at once. A review of [the earlier fix](recovery-waits-for-a-hung-checkpoint.md) found it.

**Cause.** There was a limit on each read, and none on them all.

**Fix.** Each read is allowed 100 ms, and its bytes at 16 MiB/s. Once all together are 2 s over, the VM boots and replays its
journal.

**Test.** The script of this name.

**Cost.** On such a disk, a VM whose journal takes even longer to replay now waits for that instead.
