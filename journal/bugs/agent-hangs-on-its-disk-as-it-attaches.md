# An agent hung on its disk as it attached

**How it showed.** The data disk hung after the agent had started, and before a controller welcomed it. Its guests confirmed no
write. A review of [the earlier fix](agent-waits-for-a-hung-disk.md) found it.

**Cause.** Its main thread kept the cluster's id, and its lock's, on that disk with no limit.

**Fix.** Another thread does each, and is waited for for a second.

**Test.** The script of this name.
