# A destination's failed mount keeps a VM down on its sound source (open)

**How it shows.** The mount fails in precopy, and the VM then crashes, or is stopped and started. It is down until that mount is mended. Found by an independent check of clients' records.

**Cause.** The claim names both hosts, and the destination cannot write that its copy has ended. `Claimant::unproven` does without that only for a copy that resumes, not for a new process.

**No fix was tried.** A new process could shut out a holder that was never granted the VM, as a resuming copy does. That changes the claims' rules, so it needs the Spin model first.

**Tests.** `destinations-failed-mount-keeps-a-crashed-vm-down` and `destinations-failed-mount-refuses-a-guests-start`, which are expected to fail.
