# A destination kept real-time priority outside any pause

**How it showed.** The audit's `haste_is_given_back` found agents and VM processes that kept it for seconds.

**Cause.** From the last state on, both kept it until the grant or the abort came, and a source that has undone its pause may be
cut off. A source that postponed its pause for a late destination also asked for a turn ten times, and each request raised the
priority again.

**Fix.** The agent keeps it only for the turn, and the process for half a second after the last state. The source asks again
only when the lateness can have faded.

**Tests.** `DestinationTest.IsInAPauseForNoLongerThanItsTurnEvenIfItHearsNothingMore`;
`Handover.ADestinationGivesRealTimePriorityBackIfNoGrantComes`;
`SourceTest.DoesNotAskALateDestinationAgainUntilThatCanHaveFaded`.

**Cost.** A grant that comes later than that is handled at ordinary priority.
