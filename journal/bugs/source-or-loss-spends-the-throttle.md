# A frozen source or a moment of loss spends a throttle (open)

Found by an independent test of [the fix for a dark link](dark-link-spends-the-throttle.md). The code before that fix has both too.

**How it shows.** At the start of a throttle, the source is frozen for 0.6 s, or the path loses 30% of its packets for as long. The migration ends as `stalled`, mostly without saying that another may succeed. The VM runs on.

**Likely cause.** A throttle is charged by the clock, and only a silent destination lifts it. A frozen agent can lift nothing, and pings get through a lossy path.

**No fix was tried.** The guest has really lost that time, so it cannot be given back, as with [a link that goes dark late](dark-link-late-in-a-throttle-spends-it.md).
To lift the throttle while chunks are overdue might mend the second.

**Tests.** `paused-source-spends-the-throttle` (3 runs of 3) and `lossy-moment-spends-the-throttle` (5 of 5). Both are expected to fail, and rest on real time.
