# A paused agent reported a pause that the guest never had

**How it showed.** The source's agent was paused for 5 s after its grant. The guest ran at once, but the migration was said to
have paused it for 5 s. A review of [the destination's figure](restarted-source-hides-a-slow-handover.md) found it.

**Cause.** The source ends its measurement when it hears that the VM runs.

**Fix.** The destination's figure lacks only the trip of one message, which the source's watchdog holds to the budget. A
source's figure that is longer than both together is false, and the destination's is taken. One that is late by less still
counts, as the pause that the source saw. A destination's agent that is paused before its claim lengthens the figure too, but
the guest's clients do then wait.

**Test.** The script of this name.
