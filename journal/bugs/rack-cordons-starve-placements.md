# A stream of cordons by rack or label starved placements

**How it showed.** Each such cordon made every placement that was under way fail. Noted in [a busy controller](../a-busy-controller.md).

**Cause.** A selector may match a host that its writer has not heard of, so it wrote the one key that all placements compare.

**Fix.** It now writes the bookings of the hosts that it knows, as a cordon by name does. An unknown host is like one that joins just afterwards: a placement that was already under way may reach it, it is not safe to reboot until the planner has added it to the cordon, and a drain waits for that.

**Still open.** A cordon of over 96 hosts does not fit a stock etcd's limit on one write, and still stops every placement that is under way. A key for each rack would not help a label that spans racks, and older controllers would not compare it.

**Test.** The last three of `OverloadTest`, of which the last is expected to fail. They replace one which required that a rack's cordon stop placements to other racks.
