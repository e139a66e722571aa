# A flag that a `--config` file turned off was refused as if it were on

**How it showed.** `insecure = false` beside `certs` gave "--certs excludes --insecure", and `at-once = false` gave "--at-once requires --parallel".
Found by an independent test of the operator's tools.

**Cause.** CLI11 counts a flag as given whatever its value.

**Fix.** In every program, `false` for a flag that takes no value is the same as leaving the line out.

**Test.** `test_a_flag_that_is_false_counts_as_not_given`.
