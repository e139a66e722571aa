# Open: `vm recover` can miss a start or a stop since the backup

Independent tests of [an earlier fix](recover-takes-back-a-start-that-the-backup-has.md) found the two open cases, whose scripts are expected to fail, and suspected [a third](reused-name-makes-recover-forget-a-stop.md), which is fixed.

**Cause.** The store that had the orders is lost. A host works them out from the guest's newest claim, and from how that process ended.

| Script | What happens | Why it is not fixed |
| --- | --- | --- |
| `failed-restart-makes-recover-forget-a-start` | A guest whose restart had failed stays off | `vm stop` of such a guest changes no file on the storage, as a comparison before and after showed. So a rule that read further back would also boot a guest that both the backup and the last order have stopped |
| `second-restore-leaves-a-started-guest-off` | A guest that was started after an earlier restore stays off | A lineage that the backup does not know may be from before its stop or after it, and epochs repeat. So to boot has the same risk |

Both need every stop and every recovery to leave an ordered trace on the storage, which would make them wait for it. That has not been built. `baton vm start` boots the guest.
