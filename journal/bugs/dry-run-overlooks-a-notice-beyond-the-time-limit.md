# A dry run overlooked a notice beyond the time limit

**How it showed.** A dry run passed a VM with an hour's notice under a limit of 4 s. Found by an independent test of the command line.

**Cause.** It ignored the time limit.

**Fix.** It compares the limit with the wait that the drain would compute, and with the time to send each host's VMs.

**Test.** The script of this name, and `ADryRunSeesWhatWouldNotLeaveWithinTheTimeLimit`.
