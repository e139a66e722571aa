# When Baton cannot tell, it says no

Two answers had each been fixed twice, and each fix brought the opposite bug. In both, two histories look the same and need different answers, so no rule is exact.
Each now errs only in the direction that loses nothing.

## When a command was given

The command line took half a round trip for its way out. On a link that was slow on the way out it then undid a later change (`command-misses-a-change-as-it-sets-out`),
and on one that was slow on the way back [it was refused](bugs/slow-answers-refuse-a-scripts-next-command.md).

It now uses a bound: the controller's clock, less all the time until that reading arrived. Only the way back of the best of three readings is slack.

| Clock | |
| --- | --- |
| The cluster's, which any controller can read | Prototyped. But it stands still while no controller runs, and each controller's estimate lags by its own amount, so a failover between the reading and the read could look back too little |
| **The monotonic clock of one controller's process** | Chosen. Any other process answers `ABORTED`, and the client reads again |

It costs three more reads a command. In three alternating runs of 120 cordons and uncordons on loopback, at a load average of 40 to 50, the median command took 69, 65 and 98 ms,
against 60, 53 and 65 ms before. None of the 360 was refused.

## What a dry run counts

It asked the planner's rule whether a cordon would turn an arriving VM back. That rests on progress that is half a second old, and the VM can pause between the answer
and the drain anyway. It now counts every arriving VM, and that prediction is deleted.

## The tests

The two scripts that demanded the impossible half now check the stated limit: `slow-answers-refuse-a-command-for-good` and `dry-run-trusts-a-cordon-to-turn-a-vm-back`.
