# A dry run and a drain pack differently (open)

**How it shows.** We drew 2,000 fleets of two to four destinations, with one to three VMs for each. The destinations are cut to fit some placement, with at most 1 MiB to spare, and in half of the fleets no spare device
or no spare slot. Some VMs are in a group, and half of the drains move one VM at a time. So every drain could finish, and these are about the hardest fleets that there are.

| | Both succeed | Only the dry run passes | Only the drain finishes | Both fail |
| --- | --- | --- | --- | --- |
| As it is | 977 | 155 | 420 | 448 |
| With the attempt below | 1,116 | 16 | 653 | 215 |

We had expected only false passes. False failures are nearly three times as common. No VM comes to harm in either case: a drain that leaves one says so, with `no_capacity`.

The smallest cases, as memory and devices:

- **A false pass.** VMs of 5 and 2, 4 and 1, and 6 and 1 go to a host of 6 and 2 with one slot, and one of 11 and 2 with two. The first VM must have the small host, but the drain begins with another VM.
- **A false failure.** VMs of 4 and 2, and 5 and 1, go to hosts of 4 and 66, and 6 and 65. The dry run orders both VMs and hosts by devices, though only memory is short, and gives the first VM the second host.

**Cause.** This is bin packing in several dimensions, and each has its own greedy rule. The dry run takes the largest VM first, and the fullest host. A drain takes VMs by priority and by their sources' links, and hosts by
their links and by what [scarce classes](../packing-devices.md) would lose. Slots alone are [matched exactly](dry-run-finds-room-that-the-drain-misses.md).

**The attempt.** Before each start, the drain rehearsed the rest with that VM on the host that it would choose. If a VM was then left over, it took any host with which none was. That ended nine in ten false passes,
and halved the drains that failed. It was not kept:

- It does not end them. A greedy rehearsal that places every VM need not do so again once one of them has moved.
- The dry run was wrong more often in all, 669 times against 575, since the drain became the better packer.
- It rehearses at least once for each VM. At 4 microseconds a VM, that would be about 8 s of the controller's one thread for a drain of 2,000. We did not measure it.

The commit "Try rehearsing each of a drain's choices" has it, and the next but one removes it.

**What is left to try.** A drain could keep its rehearsal's plan, and depart from it only for another complete plan. That would end false passes while nothing else changes. False failures need the drain to give up whenever the dry run does,
which is worse for the operator, or an exact search, which only small drains can afford.

**Tests.** `TightFleets.ADrainFinishesIfItsDryRunPassed`, `ADryRunPassesIfItsDrainWouldFinish` and `TheyAgreeInEveryDrawnFleet` are expected to fail.
