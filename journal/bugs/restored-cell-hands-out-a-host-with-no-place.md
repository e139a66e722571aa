# A restored cell hands out a host for which it has no place

**Symptom.** Four hosts were leased at once under `--max-hosts 3`. A cell's backup had a `ready` host. The cell finished that host and gave its place away, and was then restored and resumed.
It rightly had a limit of 0, but the host was `ready` again, and a worker got it in either of two ways:

- It asked that cell itself, with `--cell`, as a worker that calls the API does. Every cell was up, and `rollout tend` ran.
- It ran `rollout next` for the zone while the cell that had the place was silent.

With every cell up, `rollout next` for the zone gives nothing until the others have reported.

**Cause.** A cell that is over its limit still hands out one ready host at a time, or a lowered limit would leave its ready hosts out for good. Only the command line extends "one at a time" to the zone.
It leaves out a silent cell's leases, because they cannot be renewed; but one from `rollout next` lasts for an hour.

**Open.** No fix has been tried. A cell could hand out no more hosts than it has places. Then a cell that has none, and has ready hosts, must be given one before any other cell's limit rises.
Having the command line wait whenever a cell is silent would mend only the second way, and let one dead cell stop the others.

**Test.** `test_it_also_waits_if_the_one_in_hand_is_not_seen` is expected to fail in both ways. The test before it has the same steps without either trigger.
