# An agent could not end, or start again, on a disk that hangs as a real one does

**How it showed.** The data disk was frozen, and the agent restarted. The old process never ended, every new one said that
another agent was using the run directory, and the guests confirmed no write. A review of [an earlier
fix](agent-waits-for-a-hung-disk.md) found it.

**Cause.** The thread that keeps the store's position is in a wait that no signal ends. Ending the process, or replacing its
program, waits for that thread, which shares the descriptors of the locks and ports.

**Fix.** No thread of an agent or a VM touches the data disk any more. A new program, `baton-disk`, makes each call for them, and
holds nothing of theirs. One that is left behind finishes that one call. It keeps a lock for its file in `.locks` until then, and every
writer takes that lock first. So a late write cannot replace a newer position, and no sync is confirmed while one may still land.

**Test.** The script of this name, `DataDisk.*`, and `PositionFile.ConfirmsNoSyncWhileAnEarlierAgentsWriteMayStillLand`.

**Cost.** Two more small processes for each agent. It does not start unless `baton-disk` is beside it, and the data directory must
support locks. On a hung disk it takes 6 s to stop, and its successor 3 s to start.
