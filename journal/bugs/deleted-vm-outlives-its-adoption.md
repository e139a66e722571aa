# An adopted VM was reported deleted and ran on, if a controller started meanwhile

**How it showed.** The VM was adopted and then deleted while its agent was away. `vm delete` exited with 0. A tester of restores found it.

**Cause.** The start of a controller [dropped the adoption](restarted-controller-drops-an-adoption.md), and the record was then
[erased although its owner listed a running copy](deleted-vm-runs-on-after-a-second-restore.md).

**Fix.** Those of both. The copy is adopted and ended; or, if the choice cannot be renewed, the VM stays `DELETING` and says how to end it.

**Test.** The script of this name.

**Cost.** None of its own.
