# An agent cannot end, or start again, on a disk that hangs as a real one does (open)

**How it showed.** The data disk was frozen, and the agent restarted. The old process never ended, every new one said that
another agent was using the run directory, and the guests confirmed no write. A review of [an earlier
fix](agent-waits-for-a-hung-disk.md) found it.

**Cause.** The thread that keeps the store's position is in a wait that no signal ends. Ending the process, or replacing its
program, waits for that thread, which shares the descriptors of the locks and ports.

**Tried.** Nothing, for lack of time. A descriptor table of that thread's own would let a new agent start after a kill, but not
after a restore. A separate process for every use of the data disk would do both.

**Test.** The script of this name, which is expected to fail.
