# A trusted outlet that feeds another machine passes its check

**How it shows.** Cables are moved, and the outlet that an operator gave a host now feeds another running machine. It reads "on", so it passes.

**No check can show this.** An outlet says only "on" or "off". With both machines running, every reading, beat and report is the same whichever one it feeds.
Only a cut tells them apart, and that is the harm to be avoided.

**Considered.** To ask for the operator's word again after each boot would end unattended fencing at the first rollout, and still miss a machine with two power
supplies, which is recabled while it runs. An outlet that is given to two hosts is already refused.

**A second look** found only ways that need more than the fence agents give. An outlet's meter could be compared with a load that the host puts on itself, but no standard agent reads one.
A trial cut of an empty host would prove the outlet, and when it is wrong, is the very harm. A BMC, which names its machine, does not have the problem.

**The fence can be withheld**, though, if the other machine is a host: it falls silent as the outlet is cut. So after such a cut the fence waits until a host would have been missed, which takes 5 s in a small fleet
and 27 s in one of 25,000. If one has been, the method fails its check, which also keeps it from being cut again. All this is read from the records, so a new planner does the same.
A host that fails by chance just then costs a fence by hand. In a fleet of 1,000 or more that would be too often, so only the rack counts. `Evidence.AHostIsNotFencedIfTheCut…` shows it.

**Test.** `test_an_outlet_that_feeds_another_machine_is_not_cut`, in `tests/fencing/test_wrong_cuts.py`, is expected to fail.
