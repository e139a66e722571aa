# A host with no controller, or a paused VM, exceeds a cap

**How it shows.** Both were known limits at 0.2.0. A host that has all of its rack's cap loses every controller, and keeps that part. Only an equal part is set
aside for it, so in a rack of two the hosts may send one and a half times the cap.

**Fix.** The second of two rules.

- The controller could set aside the part that it last gave. That fails if it is the controller that was lost. It would also leave the other hosts nothing while
  a dead host is not fenced, so their migrations would fail.
- The host could fall back to an equal part. That is sound if it does so before the controller gives its part away. Each allowance now names that part, and the
  controller keeps a lost host's whole part from the others for as long as the host takes to notice a silence. A new controller cannot, so then the cap may be exceeded for that long.
  The cost is time: while every controller is down, a lone sender in a capped rack of 40 has a fortieth of the cap.

**A paused VM** cannot be held to a cap. Its final state must cross within the pause budget, and for that time the rate is what the state and the budget make it.
The only other course is to refuse the VM. So [the promise](../../docs/promises.md) leaves pauses out, and the host makes up for them afterwards.

**Tests.** `AllocatorTest.ARacksCapHoldsWhileAHostThatHadAllOfItHasNoController`, the test after it, and `Cap.OfARackFallsToAnEqualPartOnAHostWithNoController`. `Starvation.LargePausesStillKeepToACap` checks the average.

## When the controller dies too (open)

The manual listed that last case as a limit, though it promises a cap within 10% over any 3 s. We measured it in the simulator: two senders, of which one has most of the cap, each of two controllers, and six seeds.
Each figure is the most that was sent in any 3 s, as a share of the cap. State alone is counted, so 0.97 is the cap.

| Fault | A rack's cap | A drain's | With the attempt below |
| --- | --- | --- | --- |
| The controller is killed | 0.97 | 0.99 | 0.97 |
| It loses power | 1.01 | 1.01 | 1.01 |
| It loses power, and the busy host is cut off from all controllers | 1.01 | 1.03 | 1.03 |
| It is killed, and the busy host is cut off | 1.15 | 1.15 | 1.03 |

So one fault keeps the promise. In the last row the other host sees its stream close, and has an equal part from its next controller at once. The busy host sees nothing, and keeps its large part for 2 s.
A host with the whole cap, or a large fleet's longer silences, would make that worse.

**The attempt.** For its first 2 s at a controller, a host got no more than it was already sending, while another sender of its rack was not attached there. That is the last column.
It failed `AllocatorTest.ARacksCapHoldsWhileItsHostsAreAtDifferentControllers`: a host that is safely at another controller looks the same to the allocator, so the rack had 91% of its cap where it should have all.
Nor did it cover a drain whose senders are in different racks. The commit "Try holding a host to its rate after a change of controllers" has it, and the next removes it.

What is left to try is to set aside the rate that each absent host last reported by gossip. The allocator does not hear those reports, and in a fleet of 2,000 hosts only the planner does.

**Tests.** `Cap.HoldsWhenAControllerDies`. `Cap.HoldsIfItsBusiestHostIsCutOffAsItsControllerDies` is expected to fail.
