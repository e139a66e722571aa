# A command that read the terminal under `timeout` held its host

**How it showed.** The reader was stopped, and the worker renewed its lease for as long as it stayed so. Found by an independent test of
rollouts.

**Cause.** The watchdog saw such a stop only in the shell itself, and `timeout` puts its child in another process group.

**Fix.** The shell leads a new session, so nothing below it has a terminal, and opening one fails at once. The watch for stops is gone.

**Test.** `test_a_command_that_reads_the_terminal_fails_even_under_timeout`.

**Cost.** `sudo` no longer finds a password that it has cached for the worker's terminal.
