# Open: with a tight budget, easy VMs can starve beside a tenant's long queue

**How it shows.** Seventeen small VMs with a budget of 150 ms leave a host whose link has a tenant's queue of 60 ms. Most seeds take
4 s. In a few, some VMs never pause, and fail at a deadline of 30 s. Simulator seeds 94077832, 93045488, 80604816 and 271058299
look like the same trouble, as VMs that take over 6 s.

**Cause.** Such a pause fits only while the queue is short, and the VMs wait for that moment one at a time, under their host's one
reservation. In 271058299 the moment was also misjudged: three pauses in a row were undone after about 65 ms. The give-up keeps a
reserve for the grant's way through a queue that may grow (`Source::on_prepared`), and the prediction does not count all of it.

**Not fixed.** Counting that reserve in the prediction would save those pauses, but would make the VMs wait longer still. Light
pauses would have to share one idle hold as well. That change to the scheduler has not been tried.

**Tests.** `Starvation.ACrowdWithATightBudgetGetsPastATenantsLongQueue`, which is skipped when the bug shows.
