# An emergency drain waited behind ordinary moves

**How it showed.** At the fleet's limit, migrations of the lowest priority took place after place ahead of an emergency drain. Found by an
independent test of rollouts.

**Cause.** Only a stored migration could stand in the line, and a drain stores one only as it starts it. A migration also fell out of the
line whenever it was outranked, and equals had no order.

**Fix.** `LimitLine` orders them by urgency and age, and a waiter keeps its position until it has had its turn. A drain stands in it from
any change to its hosts until it has been planned, so it keeps no place that it cannot use.

**Test.** The script of this name, and `tests/control/fleet_limit_test.cc`.
