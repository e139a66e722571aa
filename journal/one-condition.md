# One condition and one list of blockers for each VM

**The problem.** Five pieces of code said whether a VM was down, and five whether it could move. They disagreed:

| VM | One said | Another said |
| --- | --- | --- |
| Hung, with a migration | `migrating`, which the command line takes for running | Down |
| Its source lost in an armed handover | `in_doubt` | `host_unreachable` |
| Running on a host of another make | `running` | Down, for good |
| Waiting beside a rival copy | The dry run passed | The planner waited |
| With a hung device | The dry run failed | It was chosen to make room for another |
| With 8 vCPUs, 16 disks and 8 NICs | The dry run passed | Its source refused it at once |

**What was built.** `control/condition` has `condition_of()`, with one table for the API's state and the metric's cause, and `blockers_of()`.
Each blocker has one of three effects. What depends on the destination stays in placement's `fits()`, which the planner and the dry runs already shared.

**The planner does not refuse on a report.** That was the first design. But a hung device is found to be well again only by the next attempt, and a report can be 15 s old, so
a mended VM would have been refused. Such a blocker fails a dry run, and the planner still makes the attempt.

**Not done.** A dry run is still not the planner run on a draft. It packs in another order, so at the very limit the two can disagree.

## Whose fault is a failure to start?

`no_capacity` meant three things, and each needs another answer.

| Meaning | Now | A drain with `--wait-for-room` |
| --- | --- | --- |
| No room by the records | `no_capacity`, with no attempt | Waits until placement has a host |
| Too little free memory just now | `no_capacity`, from the destination | Keeps trying, since nothing announces free memory. It used to block the VM after five tries, and then wait for a host that it had not tried |
| Any other failure to start | `start_failed` | Gives up after five migrations |

A destination cannot tell whose fault a failed start is: an image that it cannot open is gone, or its mount is wrong. So it is blamed only once the same migration has taken the VM to
another host. The rule for failed boots, which blames a host after 16 VMs, would have had every host avoided when one ISO that 17 guests use was deleted.

Only the source can say that an image is gone. Options:

| Option | Why not |
| --- | --- |
| Each guest's process looks every few seconds | Hosts at rest would use the storage all the time, and a dry run just after a deletion would still pass |
| The source looks as each attempt begins | It races the destination's refusal, and does nothing for a dry run |
| **The controller asks the owner**, with the probe that `vm restart` uses | Chosen. The planner asks after a refusal, and a dry run asks for each real guest, 256 at a time and for 5 s at most |

In `deleted-iso-is-taken-for-lack-of-room` five migrations each ran to their deadline, three hosts were avoided, and the drain never ended. Now it ends after one attempt.
