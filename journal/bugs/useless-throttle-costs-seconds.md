# A guest could lose many seconds where one was promised

**How it showed.** A device regrew by itself for 12 s, and its guest was held at 1% of its speed for seconds, to no effect.

**Cause.** Only the first, short spell of throttling had a limit. The later one, the throttle against heavy writers, and undone
pauses had none in common.

**Fix.** One allowance covers them all, and the last pause too, across attempts (docs/convergence.md). Once throttling has had
its part, the migration goes on unthrottled. A pause that would not fit what is left is refused.

**Tests.** The script; `Study.NoGuestLosesMoreThanItsAllowanceWhetherOrNotItMoves`;
`SourceTest.GivesAPauseOnlyWhatIsLeftOfTheGuestsSecond`.

**Cost.** **A guest that needs more than 600 ms of throttling no longer moves by default.** It ends as `stalled`, with advice to
raise the new setting `max_guest_loss_ms` (`--max-guest-loss`). The study's cases that need a throttle, and
workloads with `needs_throttle`, now allow more, as their operator would.
