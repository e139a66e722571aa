# A guest arrived on a bridge port that did not forward yet

**How it showed.** On a bridge with spanning tree, a migration reported a pause of 55 ms, and an open connection then waited 30.7 s for
its answer. Found by an independent test of the operator's tools.

**Cause.** The destination added a tap to the bridge, and nothing waited until that port had listened and learned.

**Fix.** The destination says that it is receiving only once each tap forwards, which it asks the kernel by netlink. It asks again before it
verifies the state. A port that stays disabled for 10 s ends the attempt, and the reason names the bridge.

**Test.** The script of this name.

**Cost.** On such a bridge each attempt begins twice the forward delay later, while the guest runs on, and its deadline must allow for that.
Meanwhile the migration says that it waits for the destination to make room. A guest does not move to a bridge that is down.
