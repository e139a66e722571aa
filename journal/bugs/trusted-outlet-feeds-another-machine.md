# A trusted outlet that feeds another machine passes its check

**How it shows.** Cables are moved, and the outlet that an operator gave a host now feeds another running machine. It reads "on", so it passes.

**No check can show this.** An outlet says only "on" or "off". With both machines running, every reading, beat and report is the same whichever one it feeds.
Only a cut tells them apart, and that is the harm to be avoided.

**Considered.** To ask for the operator's word again after each boot would end unattended fencing at the first rollout, and still miss a machine with two power
supplies, which is recabled while it runs. An outlet that is given to two hosts is already refused.

**Test.** `test_an_outlet_that_feeds_another_machine_is_not_cut`, in `tests/fencing/test_wrong_cuts.py`, is expected to fail.
