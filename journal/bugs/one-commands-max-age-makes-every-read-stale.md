# One command's `max-age` in a `--config` file made every command's reads stale

**How it showed.** Found by an independent test of the clients. With `max-age` in `[vm.list]`, `host show` lacked a confirmed cordon, and `migration watch` reported the previous migration.

**Cause.** The tables of commands that were not named went to CLI11 too, which ran their flags' callbacks. That of `--max-age` writes a setting that all commands share.

**Fix.** Only the named command's table is applied. An unknown key in any table still stops every command; a bad value now stops only its own.

**Test.** `test_the_table_of_a_command_that_was_not_named_has_no_effect` in `tests/cli/test_config_tables.py`.
