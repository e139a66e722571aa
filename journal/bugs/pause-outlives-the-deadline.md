# A pause outlived the deadline

**How it showed.** With a budget of 60 s and a deadline of 3 s, a VM whose device loaded slowly was moved 12 s after its
deadline.

**Cause.** The source looked at the deadline only while it offered the VM and in precopy.

**Fix.** It looks at every stage before the give-up (`Source::keep_time`). The pause command carries the time left, so the VM's
watchdog acts at the deadline even if the agent does not. A process that has been told to give up, and is still silent when both
the budget and the deadline are over, gets no grant: the destination is told to drop its copy.

**Tests.** The script; `SourceTest.TellsItsProcessTheDeadlineAndEndsAPauseThere` and its neighbours;
`Handover.TheWatchdogResumesAVmAtTheDeadlineHoweverLongItsBudget`.

**Cost.** A pause that meets the deadline is undone, however near its end it was. `Pause` has a new field.
