# An old controller could let in a host that was being cut

**How it showed.** A controller of 0.1.0 knows nothing of a pending cut. It would welcome the host, which could take VMs and then lose its power. Found by an independent reading of the code.

**Cause.** Only the runbook said to upgrade every controller first.

**Fix.** No host is cut while such a controller is alive.

**Test.** `Evidence.NoHostIsCutBesideAControllerThatWouldLetItInMeanwhile`.
