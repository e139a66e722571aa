# A paused VM was listed as migrating

**How it showed.** The storage turned read-only for both hosts in a handover, and the arriving process died. The VM stayed paused, and was shown as `migrating`.
Found by an independent test of [the fix that lets a destination refuse without its mount](destinations-failed-mount-keeps-a-vm-down.md).

**Cause.** That refusal ends the doubt, and a source that could not claim never told the store that the VM did not run.

**Fix.** It says so once the storage fails or is slow, as a host does for a start. The VM is then `starting`, with the storage's error as its note.

**Test.** The script of this name.
