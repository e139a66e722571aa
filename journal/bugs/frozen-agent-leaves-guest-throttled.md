# A frozen agent left its guest throttled

**How it showed.** The guest still ran at 1% of its speed 20 s after the deadline.

**Cause.** Only the agent could lift a throttle.

**Fix.** Each throttle says how long it may last: until the deadline, or until the guest's allowance is spent. The VM's process
lifts it by itself then. The agent sends it again if an operator moves either.

**Tests.** The script, which now allows the guest to lose minutes so that it is the deadline that acts;
`Precopy.LiftsAThrottleByItselfWhenItsTimeIsUp`.

**Cost.** `Command` has a new field. A VM process of an older version ignores it.
