# A VM started silently from an old journal

**How it showed.** The store came back on an old disk, no host could show that, and the VM's process had ended. It started without its later confirmed writes.
This had been written down as a limit.

**Cause.** Only the store knew how long a journal was.

| Option | Why not, or why |
| --- | --- |
| Keep journals on the shared storage | It alone keeps the writes. A first version was large and failed seeds of the simulator, and a running VM would depend on the storage |
| Compare the claim's epoch with the record's | It misses every write within one epoch, and a store that was rolled back gives epochs out again |
| Confirm a write only once its mark is stored | Guests would wait whenever the storage is down |
| **Mark the journal's length just after each write** | Small, and it refuses only a journal that did lose writes |

**Fix.** `storage/journal_mark.h`. A host that is given a shorter journal starts nothing, and the VM is `missing` until an operator recovers it.
An independent test showed that this missed a rollback to before a restore (`rollback-across-a-restore-starts-an-old-journal`). A lineage's first write now marks the last few as superseded.

**What was left.** Nothing showed the loss if the host died before it marked any of the writes. So [the third option](../marking-before-confirming.md) was taken after all.

**Test.** The script of this name, and `ClaimedHandover.NoVmStartsFromAJournalThatIsShorterThanItsMark`.
`most-voters-miss-a-migration` required its VM to start by itself without a confirmed write. It now accepts that loss with `vm recover` first.

**Cost.** One small write at a time from each host whose simulated guests write, and one more read at each start.

**A test that passed by chance.** On a busy machine `unseen-rollback-loses-an-unmarked-write` did not show its loss, 12 times of 12. The journal grew by itself, as it does at a checkpoint,
after the store's disk was copied and before the storage turned read-only. That entry's mark then showed the rollback. The storage is now read-only from before the copy, and the loss showed 9 times of 9 under the same load.
