# A repeated restart, stop or start got another answer

**How it showed.** Once the VM had been deleted, a repeat was told `NOT_FOUND`. A repeated `vm restart` with only its key waited for two minutes and failed, while the
VM ran. Found by independent tests of the clients and of fencing. Reading found that `vm start` exited with 0 for a guest that was stopped or deleted.

**Cause.** The answer looked the VM up again. The command waited for the epoch to pass the one that it had just read.

**Fix.** The receipt names the process that the call ended, and the command waits on that. One function shows a receipt's VM, as `DELETING` if it is gone.

**Test.** `repeated-restart-is-told-not-found`, `repeated-restart-waits-two-minutes-and-fails`, and `test_a_repeated_stop_or_start_changes_nothing_and_answers_at_once`.
