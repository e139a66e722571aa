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
