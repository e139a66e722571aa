# Equal destinations are taken for slow (open)

**How it shows.** In about one drain in twelve, a few attempts to sound hosts are withdrawn and placed afresh. Found by [measuring drains](../drain-scheduling.md#redirections-between-equal-hosts).

**Cause.** A source whose paths have uneven windows reports the same rates as one that sends to a thin host.

**Not fixed.** Two rules were considered, and neither was tried. To require that the source be below its peak would miss a thin host that it has sent to from the start, which
`RedirectionTest.AttemptsLeaveASlowDestinationUntilItIsNoLongerTheLastToFinish` requires. To trust a declared capacity would miss a thin uplink, and help only where
capacities are declared. The source would have to report where each path queues.

**Test.** `RedirectionTest.TheyStayWithAnEqualHostWhosePathHasASmallerWindow`, which is expected to fail.
