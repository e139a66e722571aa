# After a second restore, a VM was reported deleted and ran on, on the host that its record named

**How it showed.** The same backup was restored twice, and the VM's host rebooted in between. `vm delete` exited with 0. A tester of
restores found it.

**Cause.** The owner's copy was of a later lineage, which a record that is being deleted does not follow. [The earlier
fix](deleted-vm-runs-on-after-a-restore.md) looked for such copies on every host but the owner.

**Fix.** The owner counts as any other host does. The VM stays `DELETING`, and says how to end the copy.

**Test.** The script of this name.

**Cost.** If the backup has the owner as fenced, the deletion waits until that has reported or is fenced again.
