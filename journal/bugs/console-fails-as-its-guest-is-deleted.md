# A console ended with an error as its guest was deleted

**How it showed.** `test_a_session_ends_well_if_its_guest_is_deleted…` failed once on a busy machine: the command exited with 4, and said that the VM was not running.

**Cause.** A read that is open as the deletion begins is refused. The command then looked the VM up by its name, which another VM had taken.

**Fix.** It also asks the session, which knows its own VM.

**Test.** `test_a_session_ends_well_if_its_read_was_refused…` keeps such a read open.
