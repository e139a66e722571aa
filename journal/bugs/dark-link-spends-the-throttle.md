# A throttle came back before the path did

**How it showed.** The script of this name, whose bug had [been fixed](storage-outage-spends-the-throttle.md), failed in CI on an idle machine. It failed 2 of 60 runs.
With the outage begun up to 60 ms later, and lasting from 0.5 to 1.3 s, it failed 12 of 30. The script mostly passed because, with its timing, the link was replaced by a new one.

**Cause.** The throttle was lifted at the silence, and came back with the first answer on the control connection. That was too soon in three ways:

- Each connection backs off by itself. The channel with the state could stay silent for another half second, which was all the allowance that was left.
- Pings that had waited out the silence were taken for round trips of up to a second. No pause seemed to fit until newer ones had replaced them.
- The bandwidth reservation had been given up during the wait, and no round goes on without it. This one was found by reading.

**Fix.** The destination counts as held up until the chunks that were sent into the silence have landed. Answers to pings from before its end are no measurement.
A throttle for the rounds does not go on while they wait for a reservation. The script then failed none of 80 runs.

**Cost.** None was measured. [A silence late in a throttle](dark-link-late-in-a-throttle-spends-it.md) can still fail a migration.

**Tests.** The script, `Throttle.WaitsForAChannelThatStaysSilentAfterTheLinkIsBack` and `Throttle.ASilenceInItsFirstHalfCostsAWriterOnlyTime`.
