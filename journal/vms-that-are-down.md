# Work for VMs that are down

## The problem

With 1,000 of 10,000 hosts fenced during a drain, on a busy machine, every controller's thread was full for 25 s and reads took 29 s.
[Keeping room for VMs that are down](bugs/others-take-room-before-a-vm-that-is-down.md) placed every one of them again twice a second, and walked them all after
each change. The planner also looked for room for each, four times a second. So the more were down, the slower each came up.

## Options

| Option | Result |
| --- | --- |
| Renew and walk less often as the number grows | Reads' p99 fell to 0.95 s. But the work is the same, and a drain can take freed room half a second before a VM that is down |
| For each host that gains room, find the claims that fit it | It needs an index by every resource, and misses room that can be made by moving others |
| **Lines** | Kept |

A claim that lacks room waits in a line with those that differ from it only in memory, smallest first. New room is offered to the head of each line, and to the next only
if that one gained by it. A claim that has room is looked at when its host, its group or its VM changes. The planner is told when a claim's outlook changes, and does not poll.
What nothing announces, such as the end of a host's avoidance, is found by looking at 32 claims in turn every half second.

Two things changed for the VMs. Among those of one priority and the same devices, room that appears later goes to the smallest first, not to the first by name.
And an urgent VM takes room back from 1, 2, 4, ... less urgent ones until it fits, not from all of them.

## Numbers

Steps through ordered containers in two seconds, on two controllers (`Work.DoesNotGrowWithTheVmsThatAreDown`):

| With 500, and 2,500, VMs down | 76e21036 | Now |
| --- | --- | --- |
| Nothing happens | 54,000 and 266,000 | 2,900 and 3,000 |
| A migration | 119,000 and 580,000 | 4,100 and 4,100 |
| A host comes with room for one | 83,000 and 406,000 | 4,500 and 4,200 |
| Another host is fenced | 188,000 and 918,000 | 10,000 and 9,400 |

CPU of `control_bench 2000 N`, a fleet of mixed sizes that is 85% full, in the two seconds after the fence and the ten after those. One run each, on a busy machine.

| Hosts fenced | 76e21036 | Now |
| --- | --- | --- |
| 10 | 15 ms, 148 ms | 15 ms, 109 ms |
| 100 | 2.6 s, 1.6 s | 0.8 s, 0.3 s |
| 400 | 100 s, 39 s | 3.6 s, 2.2 s |

**A wrong lead.** A first form of that benchmark showed 50 VMs taking 42% of the thread, before and after. It fenced hosts' records and not their runs' keys, so every restart's write failed and was tried again.

## Restarts and drains

A drain starts a migration only while few of the planner's writes are in flight, and restarts could have 4,096. So it started nothing until they were nearly over. Restarts now have a window
of their own, which grows by the same rule: while the store answers within 200 ms. In the test, a drain's first attempt used to come after all 2,000 restarts, and now comes before half.

On a machine at a load of 60, the store took over 200 ms with nothing queued, and that window held restarts to 350 a second until the drain ended. We let it grow up to 400 ms instead
("Let restarts slow the store more than a drain may"). That doubles a drain's every wait, and gains nothing where the store has cores, so we took it out again.

## In a cell

`cell.toml` with `faults.0.racks=25`: 1,000 of 10,000 hosts are lost during a drain. One run each, on a machine at a load of 55 to 90, so **these times say little, and no target is shown to be met**.

| | Drain over floor | Slowest restart after its fence, s | Slowest read, s |
| --- | --- | --- | --- |
| Fenced one by one, 16 at a time | 1.43 | 3.8 | 0.75 |
| Fenced in one call (`fence_together`) | 1.21 | 17 | 0.91 |

In the first, the runner's own fences took 28 s. A migration that was handed over to a dead host must wait for that host's fence, so this hides the restarts' pace and probably sets the drain's end.
That is why the second case exists. In it the drain moved at least 246 VMs in every two seconds of the restarts until it ran out of them, as it had before the fence.

With `controller_cores=1` there is no result. On that machine, where other work shared the one core, the fleet had not started within five minutes.

## What is left

- Three fifths of the 3.6 s above is searches for VMs to move aside. Each line tries one whenever room appears, even if that is only room which another claim has left for a different host.
- Recounting a host walks its VMs, so the work still grows with how many one host has. The test of the work failed with all of them on one host, and now has 50 on each.
- VMs that have room but for their group are each tried whenever room appears.
- VMs whose start has failed, and stopped guests of fenced hosts, still poll. Placing such a guest rehearses the restart of every VM that is down.

## A planner that spun

The simulator's seed 1430100059 with `--rollouts`, on 92ab9119, never ended. One VM that was down needed another moved aside. A second, of the same priority, kept room that was on its way
to the host that would take the moved VM, and so overbooked it. The planner's look at the first gave its room back and could not find it again. That freed room, a more urgent VM that fitted nowhere
had both placed afresh, and the first was told of as news. So the planner looked at it again at once, for as long as the promised room had not come.

The planner now looks 10 ms after such news. That ends this loop and any like it, and delays only a VM that has already lacked room. The two claims still unsettle each other, so the first VM's
move aside waits until the second's room has come. `DownVmsTest.TwoThatUnsettleEachOtherDoNotKeepThePlannerBusy` is the smallest case that we found.
