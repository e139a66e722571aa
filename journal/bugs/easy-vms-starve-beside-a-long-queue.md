# With a tight budget, easy VMs starved beside a tenant's long queue

**How it showed.** The simulator found it: seeds 94077832, 93045488, 80604816 and 271058299 of earlier builds. Seventeen small VMs
with a budget of 150 ms leave a host whose link has a tenant's queue of 70 ms. In one seed of 13, some never paused.

**Cause.** Such a pause fits only just after the tenant has backed off. The round trip was the median of three pings, 250 ms apart,
so those moments were missed, or noticed when they were over. The VMs took reservations and left them unused until their deadlines.

**Fix.** While queues are what keeps a pause from fitting, its path is pinged twice in a round trip, and at most every 20 ms
(`Scheduler::watch_queues`). With that and [a quiet link for the grant](grant-waits-behind-other-migrations.md), none of 150 seeds
fails with a queue of 60 or 75 ms. At 75 ms, a quarter did before. To pause without a reservation was tried too, and gained nothing.

At 90 ms one seed in 75 still misses a deadline, and at 100 ms half do. Two round trips through such a queue at its shortest use up
the budget, so these VMs are not easy.

**Tests.** `Starvation.ACrowdWithATightBudgetGetsPastATenantsLongQueue`, which no longer skips itself, and now has a queue of 70 ms too.

**Cost.** Up to 50 more pings a second on such a path.
