# A destination kept real-time priority outside any pause

**How it showed.** The audit's `haste_is_given_back` found agents and VM processes that kept it for seconds.

**Cause.** From the last state on, both kept it until the grant or the abort came, and a source that has undone its pause may be
cut off. A source that postponed its pause for a late destination also asked for a turn ten times, and each request raised the
priority again.

**Fix.** The agent keeps it only for the turn, and the process for half a second after the last state. The source asks again
only when the lateness can have faded.

**It came back** in `scripts/audit --peak 750`, seed 271001. Such a source may still ask every 300 ms, and the process kept the priority for
500 ms after each request, though the turn had been given back at once. The agent now tells the process when a turn is given back.

**Still open.** The next run had one process with the priority 1.7 and 1.2 s before its pause, which had not been postponed. It probably
asked for turns again and again, and waited in line for each; the record does not show requests. Taking the priority only when the turn
is given would put a wake-up at ordinary priority into each pause, so that was not done.

**Tests.** `DestinationTest.TellsItsProcessWhenATurnIsGivenBack`; `Handover.ADestinationGivesRealTimePriorityBackAtOnceIfThePauseIsOff`;
`DestinationTest.IsInAPauseForNoLongerThanItsTurnEvenIfItHearsNothingMore`;
`Handover.ADestinationGivesRealTimePriorityBackIfNoGrantComes`;
`SourceTest.DoesNotAskALateDestinationAgainUntilThatCanHaveFaded`.

**Cost.** A grant that comes later than that is handled at ordinary priority.
