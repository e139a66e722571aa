# A rollout that was resumed soon after a restore blocked a host

**How it showed.** The backup had the host as ready, and it had since been done and taken a VM. If the rollout was resumed before the host had reported that VM,
it was blocked until a second resume. Found by an independent test of the operator's tools.

**Cause.** A host that holds VMs after its drain has finished waits for the next resume, and that resume had already come.

**Fix.** If that drain is from before the restore and the rollout is running, the host is drained again, as one that is leased in the backup already was.

**Test.** The script of this name.
