# An operator can have a power device's credentials sent to any address (open)

**How it shows.** An operator gives a host a device at an address of their own, and names an existing file of credentials. The check of that device presents them there. 0.2.0 listed this as a limit.

**Cause.** Only operators say where devices are, so a new BMC and a false one look the same.

**Why it is not fixed.** Each file would have to list its addresses. The files that follow the manual of 0.2.0 list none. To refuse those would stop fencing at the upgrade, and to accept them leaves the gap.
To bind a file to its first address would break one that serves many devices, as in the manual's example.

**Test.** `test_a_devices_password_is_not_presented_at_another_address`, in `tests/security/test_open_gaps.py`, is expected to fail.
