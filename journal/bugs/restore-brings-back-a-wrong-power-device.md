# A restore brought back a power device that had been corrected

**How it showed.** A backup had a host on another machine's outlet. After a restore that outlet was in use again, and a later `--max-cuts 0` was forgotten.
When the host hung, the other machine was cut. Found by an independent reading of the code.

**Cause.** Devices, their checks and the policy were restored as they stood.

**Fix.** Each names the generation in which an operator gave it, and cuts nothing in any other.

**Test.** `test_a_restore_does_not_bring_back_a_wrong_outlet_or_a_higher_limit` and `Evidence.NeitherTheDevicesNorTheLimitOfABackupCutAHost`.

**Cost.** After a restore, no host is fenced without an operator until the devices are given again.
