# A `[drain]` table in `--config` breaks `baton drain list` (open)

**How it shows.** With settings for `baton drain` in the file, its subcommand is refused. Found by an independent test of the clients.

**Cause.** Not traced. The table's values probably count as flags that were given to `drain` itself. No fix was tried.

**Test.** `tests/cli/test_config_tables.py`, which is expected to fail.
