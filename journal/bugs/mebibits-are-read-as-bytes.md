# A rate in mebibits was read as bytes

**How it showed.** An independent reading of the command line found that a cap of `100Mib/s` allowed eight times that rate.

**Cause.** Binary units were matched in any case.

**Fix.** It is refused, as `mb/s` is, since people also type it for `MiB/s`.

**Test.** `tests/settings/quantities_test.cc`.
