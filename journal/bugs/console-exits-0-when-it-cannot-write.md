# `vm console` exited with 0 when it could not write its output

**How it showed.** Found by an independent test of the clients. With its output on a full disk it left at once, with status 0, and the rest of a piped script never reached the guest.

**Cause.** The console had its own calls of `fwrite`. One took a failure for the user's leaving, and the other ignored it.

**Fix.** Both use the `print` of every other command, so it says why and exits with 1.

**Test.** `tests/qemu/test_console_output.py`.
