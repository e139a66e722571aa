# After a restore, a VM was reported deleted and ran on

**How it showed.** The VM had moved since the backup. `vm delete` exited with 0 once the host that the record named had said
that it lacked the VM. A tester of the operator's tools found it.

**Cause.** The record was erased on that host's word alone. A record from before a restore ends no copy elsewhere, on purpose.

**Fix.** Such a record stays `DELETING` while another host lists a running copy of that VM, or has yet to report. It says which,
and how to end the copy.

**Test.** The script of this name.

**Cost.** After a restore, the deletion of a VM that has not been found waits for every host that has not been fenced since, as a
recovery does.
