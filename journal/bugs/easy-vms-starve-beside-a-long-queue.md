# With a tight budget, easy VMs starved beside a tenant's long queue

**How it showed.** The simulator found it: seeds 94077832, 93045488, 80604816 and 271058299 of earlier builds. Seventeen small VMs
with a budget of 150 ms leave a host whose link has a tenant's queue of 70 ms. In one seed of 13, some never paused.

**Cause.** Such a pause fits only just after the tenant has backed off. The round trip was the median of three pings, 250 ms apart,
so those moments were missed, or noticed when they were over. The VMs took reservations and left them unused until their deadlines.

**Fix.** While queues are what keeps a pause from fitting, its path is pinged twice in a round trip, and at most every 20 ms
(`Scheduler::watch_queues`). A VM that finds the queue short between two reservations pauses without one. With those and
[a quiet link for the grant](grant-waits-behind-other-migrations.md), none of 800 seeds fails with a queue of 60 ms. With 75 ms one of
1,600 does, where a third did.

With 70 or 90 ms, under one seed in 100 still misses a deadline, and with 100 ms half do. In the one at 70 ms that was traced, the
queue never fell below 48 ms, so the pause would never have fitted with the fifth of the budget that is kept spare.

**Tests.** `Starvation.ACrowdWithATightBudgetGetsPastATenantsLongQueue`, which no longer skips itself, and now has a queue of 75 ms too.

**Cost.** Up to 50 more pings a second on such a path.
