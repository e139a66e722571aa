# Commands waited whatever `--timeout` said

**Found** by an independent test of real guests: `vm restart --timeout 5s` waited two minutes.

**Cause.** The flag limited only each call. Waits for a VM had a fixed limit, and those for a migration or drain had none.

**Fix.** Each such wait calls `Context::limit_wait`. Without the flag nothing changes. A rollout's worker is left out, since ending it would end its commands.

**Cost.** A script that gives `--timeout` to a long `drain` or `migrate` now gets status 1 while the work goes on. The changelog has the step.

**Test.** `tests/cli/test_waits.py`.
