# A frozen source or a moment of loss spends a throttle

Found by an independent test of [the fix for a dark link](dark-link-spends-the-throttle.md). The code before that fix has both too.

**How it shows.** At the start of a throttle, the source is frozen for 0.6 s, or the path loses 30% of its packets for as long. The migration ends as `stalled`, mostly without saying that another may succeed. The VM runs on.

**Likely cause.** A throttle is charged by the clock, and only a silent destination lifts it. A frozen agent can lift nothing, and pings get through a lossy path.

**Fix.** [One rule for every fault](../throttle-evidence.md).

**Tests.** `paused-source-spends-the-throttle` and `lossy-moment-spends-the-throttle`, which rest on real time and still fail now and then on a busy machine, and `Throttle.*` in the simulator.
