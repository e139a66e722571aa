# An agent that started on a hung disk never attached

**How it showed.** The data disk hung and the agent was restarted. It logged nothing, and its guests confirmed no write. A
tester of the core found it.

**Cause.** Its main thread read the data directory with no limit.

**Fix.** Another thread tries the directory first. After 3 s the agent goes on as with a disk that has failed, and it starts
again once the disk answers promptly. As it stops, it waits 6 s at most for its own writes.

**Test.** The script of this name.

**Cost.** While it does without the disk, the host cannot vote. VMs that start meanwhile write no checkpoints until they next
start or move.
