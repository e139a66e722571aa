# A deleted VM ran on, on a host that the backup had as fenced

**How it showed.** After a restore, `vm delete` exited with 0 while the VM ran on such a host. A tester of that fix found it.

**Cause.** [The wait for other hosts](deleted-vm-runs-on-after-a-restore.md) trusted a fence from before the restore.

**Fix.** It waits for that host to report or to be fenced again, as a recovery does.

**Test.** The script of this name.
