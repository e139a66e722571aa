# Partly open: a grant waited behind other migrations' bytes

**How it showed.** In simulator seed 94131987 of 0e7fac4, a pause took 155 ms of 150 with no fault. The work on
[starving VMs](easy-vms-starve-beside-a-long-queue.md) then found pauses of up to 162 ms, in one seed of 25.

**Cause.** The source gives up only if the time left covers the grant's way, as a ping behind the last bytes measured it. Bytes that
are sent after that ping still get ahead of the grant. In the seed, another source began a reservation with a window of 2.7 MB, where
the turn had promised a queue of 8 ms. In the others, the source's own next VM added 40 ms to a tenant's queue.

**Fix.** A pause that has little to spare (`Source::grant_needs_quiet`) keeps its host's link until the grant has gone, and asks
its destination to send `Quiet` to its other sources. An attempt gets at most eight budgets of quiet, so a source cannot silence the rest.

**Still open.** What another source sent just before it heard `Quiet` can wait in a tenant's queue on its own link, and arrive between
the ping and the grant. Short pauses on short paths ask for no quiet, and can meet such a window too. In a scenario built for this,
overruns fell from 17 seeds of 180 to 4. The rest needs the other sources to confirm that their bytes have landed before the turn is
given, so that every pause would wait for the slowest of them. That was not built.

**Tests.** `PauseBudget.OtherSourcesSendNothingToTheDestinationOfAPauseThatHasLittleTimeToSpare` and
`Starvation.AGrantDoesNotWaitBehindItsHostsOtherVmsAsWellAsATenantsQueue`. `grant-waits-behind-an-earlier-window` shows what is open.

**Cost.** Both links idle for the rest of such a pause. There is a new frame, which only peers that announce it are sent.
