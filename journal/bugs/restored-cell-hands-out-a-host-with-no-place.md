# A restored cell hands out a host for which it has no place

**Symptom.** Four hosts were leased at once under `--max-hosts 3`. A cell's backup had a `ready` host. The cell finished that host and gave its place away, and was then restored and resumed.
It rightly had a limit of 0, but the host was `ready` again, and a worker got it in either of two ways:

- It asked that cell itself, with `--cell`, as a worker that calls the API does. Every cell was up, and `rollout tend` ran.
- It ran `rollout next` for the zone while the cell that had the place was silent.

With every cell up, `rollout next` for the zone gives nothing until the others have reported.

**Cause.** A cell that is over its limit still hands out one ready host at a time, or a lowered limit would leave its ready hosts out for good. Only the command line extends "one at a time" to the zone.
It leaves out a silent cell's leases, because they cannot be renewed; but one from `rollout next` lasts for an hour.

**Fixed for the command line.** While any cell is silent, a cell hands out no more hosts than it has places. Only a cell with more ready hosts than places waits for the silent one.

**Open for a worker that asks the cell.** Three rules for the cell itself were worked through, and none was built:

| The cell | Why not |
| --- | --- |
| Hands out no more than its `max_hosts` | After a limit is lowered from 4 to 2, each of two cells keeps its place unused for the other's excess. Both have a limit of 0, and nothing ends that |
| Hands out no more than its accounts hold | That mends the case above. But with a limit of 1, the other cell keeps the only place unused for this cell's ready host, which waits for that place. Passing it on is the gift that [once covered two cells' excess](../cells.md#wrong-first-thoughts) |
| Returns the backup's ready hosts to service | A worker may have had them since, so they may be half maintained |

**Tests.** `test_it_also_waits_while_the_cell_that_has_the_place_is_silent`; and `test_it_also_waits_if_a_worker_asks_its_own_cell`, which is expected to fail.
