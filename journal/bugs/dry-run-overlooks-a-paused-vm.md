# A dry run overlooked a VM that had paused on its way in

**How it showed.** The dry run exited with 0, and the drain then had no room for that VM. A review of that fix found it.

**Cause.** [A fix](dry-run-counts-a-vm-that-will-not-arrive.md) took a cordon to stop any attempt that had time for another.
Once its VM has paused, nothing does.

**Fix.** An attempt that is reported as paused, or is in doubt, counts as one that lands. A dry run is of one moment: a VM can
still pause between the last report and the drain's start.

**Still open.** For about half a second after the pause begins, the controller has not heard of it, and the answer is as before. To count every
armed attempt was tried, and brought back [the opposite mistake](dry-run-counts-a-vm-that-will-not-arrive.md) for the whole of a migration. The
finder's script is kept as `dry-run-overlooks-a-pause-that-has-just-begun`, and is expected to fail.

**Test.** The script of this name. It waits until the controller shows the pause, where its finder's asked the VM.
