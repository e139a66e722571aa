# A grant waited behind other migrations' bytes

**How it showed.** In simulator seed 94131987 of 0e7fac4, a pause took 155 ms of 150 with no fault. The work on
[starving VMs](easy-vms-starve-beside-a-long-queue.md) then found pauses of up to 162 ms, in one seed of 25.

**Cause.** The source gives up only if the time left covers the grant's way, as a ping behind the last bytes measured it. Bytes that
are sent after that ping still get ahead of the grant. In the seed, another source began a reservation with a window of 2.7 MB, where
the turn had promised a queue of 8 ms. In the others, the source's own next VM added 40 ms to a tenant's queue.

**Fix.** A pause that has little to spare (`Source::grant_needs_quiet`) keeps its host's link until the grant has gone, and asks
its destination to send `Quiet` to its other sources. An attempt gets at most eight budgets of quiet, so a source cannot silence the rest.

**A second fix.** What another source sent just before it heard `Quiet` could wait in a tenant's queue on its own link, and arrive
between the ping and the grant. That left overruns in 4 seeds of 180 of a scenario built for it. Now each source answers `Quiet` with the
number of chunks that it has sent, and the turn is held back until those have arrived. The guest runs meanwhile. The scenario has
no overrun in 900 seeds.

**What it does not cover.** The wait ends after one turn's length, since the other source may be dead; and an attempt's eight budgets of
quiet can run out. Short pauses on short paths ask for no quiet. They have half their budget to spare, and a window that adds more
than that to a queue at once would still make them overrun, as a tenant's burst would. No test has shown any of these.

**Tests.** `PauseBudget.OtherSourcesSendNothingToTheDestinationOfAPauseThatHasLittleTimeToSpare`,
`Starvation.AGrantDoesNotWaitBehindItsHostsOtherVmsAsWellAsATenantsQueue`,
`DestinationTest.ATurnThatNeedsQuietWaitsForOtherSourcesButNotForADeadOne`, and the scenario, which `grant-waits-behind-an-earlier-window` runs.

**Cost.** Both links idle for the rest of such a pause, and the destination's for up to a round trip of its slowest source before it.
There are two new frames, which only peers that announce them are sent.
