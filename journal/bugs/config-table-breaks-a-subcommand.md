# A `[drain]` table in `--config` broke `baton drain list`

**How it showed.** With settings for `baton drain` in the file, its subcommands were refused. Found by an independent test of the clients.

**Cause.** Those commands refuse the flags that start a drain, and the table's values counted as typed.

**Fix.** In every program, a command's table is not applied when a command below it is run. Its keys are still checked, and its values are when
that command itself is run. Only `drain` has both flags and commands today.

**Test.** `tests/cli/test_config_tables.py`.
