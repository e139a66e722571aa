# A restart ended a VM whose end could not be written

**How it showed.** `vm restart --elsewhere` on a host with a read-only mount left the VM down until the mount was mended. An independent
test of the promises under load found it.

**Cause.** The agent killed the process without asking whether it could write the proof that the next start needs.

**Fix.** It kills the process only once the storage has taken a write since the order. Until then the VM runs on.

**Test.** `restart-elsewhere-strands-a-vm-on-a-failed-mount`, and `ClaimedHandover.ARestartWaitsUntilTheEndOfTheProcessCanBeWritten`.
