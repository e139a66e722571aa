# Spending a legacy peer's one acknowledgment: first or last

**The problem.** A legacy destination answers once an attempt. Any regrowth after the markers voids the answer, and the
attempt with it: memory and all must be sent again.

**Options.** *First*: send the markers as soon as all initial state is read, as a legacy source does. *Last*: hold them
until memory has converged and every device has loaded. Both are in commit `dbf631f` (`BATON_RIVAL=legacy-first`), and
`309d237` removes the loser. These are the same 5,000 schedules of [the study](stall-detector.md), each with a legacy
destination: `baton-study --only-legacy --cases 5000 --first-seed 1000001`.

| | First | Last |
| --- | --- | --- |
| Convergent, but aborted | 858 of 3,011 | 0 of 3,011 |
| Attempts, mean, of those that need no throttle and complete | 14.21 | 1.51 |
| Their time, median share of the deadline | 0.062 | 0.056 |
| Livelocks reported as `stalled` by half the deadline | 106 of 591 | 587 of 591 |
| Attempts for a livelock, mean, where it ends as most do | 191 | 1 |
| Guests that lose over 1 s needlessly | 0 of 2,305 | 18 of 2,305 |

**Chosen: last.** Spent first, the acknowledgment needs a gap as long as the whole first round. Spent last, it needs one
load and a round trip. And an attempt that lives through a storm can watch it, throttle it and name the devices; one that
is voided by each regrowth learns nothing. That is also why "first" wins the last row: its attempts die before a
throttle is ever tried. It also completed 4 schedules that the oracle says cannot pause, against 1; I did not look into those.

**What the study also found.** A device that regrows at every pause cost its guest up to 225 undone pauses, because a
legacy peer is retried for half the deadline and the limit of eight was checked only within the reusable protocol. A
limit would break the promise to keep trying, so the tries now thin out after six pauses. The most seen since is 22. The
ordinary backoff went from 500 ms to 250, after a case that needed some 34 short attempts ran out of time at 31.

**A wrong turn.** I first ended the migration when the *next* try would begin after half the deadline. A test of the
controller caught that it then gave up early. The last wait is now cut short instead.

**Not built.** The markers go out in any gap, even one that is about to close. Aiming them at a gap's start might have
saved one schedule in 11,000 (seed 4486: gaps of 7 ms, or 89 ms throttled).
