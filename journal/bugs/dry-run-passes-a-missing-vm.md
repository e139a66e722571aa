# A dry run passed a VM that was missing

**How it showed.** After a restore, the dry runs of a drain and of a rollout said that a `missing` VM would move. The drain then waited for it for good. Found by an independent test of the operator's tools.

**Cause.** The dry run did not look at whether the VM's record was from before the restore.

**Fix.** It names such a VM, even one that the backup has as stopped.

**Test.** The script of this name.

**Cost.** It also says no in the moments after a restore in which a VM is about to be found.
