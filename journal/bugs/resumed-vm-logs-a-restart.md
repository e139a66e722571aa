# A VM that was only resumed logged `vm_restarted`

**How it showed.** A handover failed, and the source had to wait for the shared storage before it could resume. `baton events` then had `vm_restarted`, though the
process was the same and had lost nothing. Found by reading the code, and then shown on a cluster.

**Cause.** A host reports such a VM as stopped, and later as started. Any such report after the VM's first epoch counted as a restart.

**Fix.** The record keeps the latest epoch whose process has run (`started_epoch`), so only an epoch's first report counts.

**Tests.** The script of this name, and `EventsTest.OnlyANewProcessIsARestart`.
