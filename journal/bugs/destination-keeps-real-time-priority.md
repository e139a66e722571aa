# A destination kept real-time priority outside any pause

**How it showed.** The audit's `haste_is_given_back` found agents and VM processes that kept it for seconds.

**Cause.** From the last state on, both kept it until the grant or the abort came, and a source that has undone its pause may be
cut off. A source that postponed its pause for a late destination also asked for a turn ten times, and each request raised the
priority again.

**Fix.** The agent keeps it only for the turn, and the process for half a second after the last state. The source asks again
only when the lateness can have faded.

**It came back** in `scripts/audit --peak 750`, seed 271001. Such a source may still ask every 300 ms, and the process kept the priority for
500 ms after each request, though the turn had been given back at once. The agent now tells the process when a turn is given back.

**And again.** The next audit had a process with the priority 1.7 and 1.2 s before its pause, which had not been postponed. A process
took it when its source asked for a turn, however long the line. In a trace with one long pause ahead of it, it had the priority for the
first 500 ms of a wait of 3 s, and then had none in its own pause. That record does not show requests, so it is not proven to be the same case.

A process that has waited in line for a tick is now told to stand down. When its turn comes it catches up again, and the source hears of
the turn only after it has answered, which it now does after taking the priority. One that does not answer within 400 ms goes
to the back of the line. A process still has the priority during a turn that its source then does not use, for at most 500 ms.

**Tests.** `vm-waits-in-line-with-real-time-priority`;
`DestinationTest.AProcessThatWaitsInLineStandsDownAndCatchesUpAgainBeforeTheSourceHearsOfItsTurn`;
`DestinationTest.AProcessThatIsSlowToCatchUpAgainDoesNotHoldUpTheLine`;
`DestinationTest.TellsItsProcessWhenATurnIsGivenBack`; `Handover.ADestinationGivesRealTimePriorityBackAtOnceIfThePauseIsOff`;
`DestinationTest.IsInAPauseForNoLongerThanItsTurnEvenIfItHearsNothingMore`;
`Handover.ADestinationGivesRealTimePriorityBackIfNoGrantComes`;
`SourceTest.DoesNotAskALateDestinationAgainUntilThatCanHaveFaded`.

**Cost.** A grant that comes later than that is handled at ordinary priority. A turn that was long waited for begins one wake-up of the
process later. The guest runs meanwhile, but those behind it in the line wait.

**After a lost link.** A review of the code found that a broken or resumed link ended the turn without telling the process, which kept the priority for the rest
of its 500 ms. It is now told, as when the source gives the turn back. The tests are `ResumingDestination.TellsItsProcessThatNoPauseFollowsALostLink` and
`TellsItSoIfOnlyTheSourceHasNoticedTheLoss`.

**Turns that go unused.** The rule broke once in CI's short audit, in 1 of 92 looks, at a load of about 100. That record was not kept. It held in five
audits of that seed beside 4 to 20 busy loops, three of them with programs that logged each change of priority. Those logs and the code showed two more ways to keep it:

- A source whose link was full of other pauses took a turn, could not use it, gave it back after a tick and asked again at once. The arriving process had the priority for that whole wait:
  0.8 s in a trial behind one long pause. The source now asks again only when its link has room, and the same trial gave 0.05 s.
  This may be what `scripts/audit --peak 2000` saw, which was not run again. The test is `SourceTest.AsksForNoMoreTurnsWhileOtherPausesFillItsLink`.
- When a turn ran out and nothing came from the source, the agent did not tell the process. That kept the priority for 500 ms from the last request, and the audit looks every 500 ms,
  so two requests in a row could break the rule. The process is now told when the turn ends, which is after 350 ms at the default budget. The test is `DestinationTest.TellsItsProcessWhenATurnRunsOutUnused`.

Neither is proven to be what CI saw. The rule is unchanged, and it would also take two brief turns for one long one, if each met a look.
The first fix costs a pause that has waited for its link one more round trip before it begins. The guest runs meanwhile.

**What cannot be fixed.** A process must have the priority before the source hears of its turn, and a device may regrow just after that. The pause then comes
a whole load later. So a process can have the priority briefly, long before its pause. Whether that is what `scripts/audit --peak 2000` once saw, 2 s before a pause, is not known.

**Seen again, and still open.** `scripts/audit --peak 200` on four crowded cores found it 3.5 s before a pause. That record was not kept, so this comes from reading.
A pause is postponed for at most 3 s while a host is late, which fits the figure. The source learns of the destination's lateness only from a turn, so it asks for one as often as every 300 ms meanwhile,
and each raises the priority until the source, which has none, gives it back. On crowded cores two looks in a row can each meet one.
The remedy is to send the lateness with each `pong`, so that a source postpones without asking. To ask only once would make every postponement last its full 3 s. Neither was built.
