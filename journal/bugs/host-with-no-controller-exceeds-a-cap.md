# A host with no controller, or a paused VM, exceeds a cap (open)

**How it shows.** Both were known limits at 0.2.0. A host that has all of its rack's cap loses every controller, and keeps that part. Only an equal part is set
aside for it, so in a rack of two the hosts may send one and a half times the cap.

**Not fixed.** Two rules were considered, on paper.

- The controller could set aside the part that it last gave. That fails if it is the controller that was lost. It would also leave the other hosts nothing while
  a dead host is not fenced, so their migrations would fail.
- The host could fall back to an equal part. That is sound if it does so before the controller gives its part away. It needs a new field in the allowance,
  and a lease on each part. No attempt was made.

**A paused VM** cannot be held to a cap. Its final state must cross within the pause budget, and for that time the rate is what the state and the budget make it.
The only other course is to refuse the VM. So [the promise](../../docs/promises.md) leaves pauses out, and the host makes up for them afterwards.

**Tests.** `AllocatorTest.ARacksCapHoldsWhileAHostThatHadAllOfItHasNoController` is expected to fail. `Starvation.LargePausesStillKeepToACap` checks the average.
