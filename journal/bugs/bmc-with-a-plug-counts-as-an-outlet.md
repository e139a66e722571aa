# A BMC with a `plug` counted as an outlet

**How it showed.** `fence_idrac` or `fence_ilo4` was accepted with a `plug`. Its "on" then stopped no fence, and two hosts could share it. Found by an independent reading of the code.

**Cause.** Only `fence_ipmilan` and `fence_redfish` were known to drive a BMC.

**Fix.** All the standard agents that have no outlets are refused a `plug`. One that is stored with a `plug` counts as a BMC.

**Test.** `test_a_bad_device_is_refused`.
