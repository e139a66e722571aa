# Equal destinations are taken for slow

**How it shows.** In about one drain in twelve, a few attempts to sound hosts are withdrawn and placed afresh. Found by [measuring drains](../drain-scheduling.md#redirections-between-equal-hosts).

**Cause.** A source whose paths have uneven windows reports the same rates as one that sends to a thin host.

**Fix.** The source now reports where each path queues: see [leaving a destination](../leaving-a-destination.md).

**Before that,** two rules were considered, and neither was tried. To require that the source be below its peak would miss a thin host that it has sent to from the start, which
`RedirectionTest.AttemptsLeaveASlowDestinationUntilItIsNoLongerTheLastToFinish` requires. To trust a declared capacity would miss a thin uplink, and help only where
capacities are declared.

**Tried, and not kept.** To credit each path with only half of its source's fastest. The test below then passes, as do the other tests of redirection and the simulator's `UnevenDestinations`.
But that only moves the limit: one source's paths may then differ fivefold, where it was two and a half. It would also overlook a thin host within that ratio,
and it was not measured on real drains, where the bug shows too seldom for a few runs to tell. Either mistake costs only time.

**Test.** `RouteTest.ASmallerWindowInTheSameQueueIsNoSignOfASlowDestination` for the source, and `RedirectionTest.TheyStayWithAnEqualHostWhosePathHasASmallerWindow` for the planner.
