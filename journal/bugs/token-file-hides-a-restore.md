# A token file lost its token, and a restore went unreported

**How it showed.** Found by an independent test of the clients. After a command with a bad value, or a completion by the shell, the first read after a restore exited with 0 and said nothing. Reading the code showed the same after commands that overlapped, and after a change that followed the restore.

**Cause.** The token has two jobs: it bounds a recent read, and it shows a restore. Whenever it could not do the first, the file dropped it. It was also dropped as soon as a controller refused it, though some commands carry on after a failed read. And a change does not check the token, yet its answer replaced it.

**Fix.** A token leaves its file in only two ways: a controller that has checked it gives a newer one, or the command ends with the error that tells of its loss. Otherwise it stays, after the mark that makes the next read strict. A controller gives no token to a call that quotes a lost one. Earlier command lines read the new line as having no token.

With a controller of 0.4.0, a change still replaces a lost token. Of two calls that overlap, the file keeps the token that it had first, so a rollback to between the two goes unreported; a restore does not.

**Test.** `test_no_other_command_hides_a_restore_from_the_next_read` in `tests/api/test_recent_reads.py`.
