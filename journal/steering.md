# Steering a rollout

**The problem.** An operator who tried Baton could not widen a canary, cap a rollout, bound its command or try a failed host again. A drain or rollout across cells
also has to move shares of a limit from cell to cell, which is safe only if a cell can say for certain how much it still holds.

## A lower limit

Each write that begins a host or a migration already named the revision of its rollout or drain, so that a pause would hold. A change of limits rewrites that record, and so needed no new
guard, except for the moves that make room for a drain's VM. The answer is made after a second, strict read: the mirror takes in a controller's own write at once, and may
still lack the planner's last.

The first design had a version for each set of limits, and a flag for a share of zero. The zone's share has a version of its own and must be stored in the same write, so both were dropped.

## The cap

| Option | Why not, or why |
| --- | --- |
| The planner writes each drain's part into its record | Up to 1,000 writes each time that a host begins or empties, and the sum is too high between them |
| The planner divides it by demand, as it does a drain's | Uses all of the cap, but each controller also needs a rule for when it does not hear the planner |
| **Each controller divides it by the hosts that are emptying** | No write and no message. It is that rule alone. A host that cannot use its part wastes it |

Only the last was built.

## A retry

A failed host that a worker has had may be in any condition, so it must not return to service on its way back to `pending`. It goes from `failed` straight to `ready`, under a lease that has
ended. A running rollout's window is nearly always full, so the call only marks the host, and the planner gives it the next place.

This broke an assumption of restores: that no worker is given a host after its report. A backup could have the host as failed while a retry's command ran. Steps and hosts'
holds now count retries, and the higher count wins.

## What the simulator found

The steered trials have seeds of their own, so the older ones still replay. In their first 40,000 migrations they found nothing in steering, and
[one older bug](bugs/late-clock-gives-a-host-to-two-workers.md).
