# When a throttle is evidence against a guest

**The problem.** A guest may lose 600 ms to throttling. A dark link, a frozen source or a lossy moment used that up, and the migration ended as `stalled`, which blocks a VM in a drain.
Each kind of fault had been met with a detector of its own, and three were still open.

**The rule.** A throttle runs, and counts as evidence, only while the path delivers (`throttle.h`). It replaces the check for chunks that were sent into a silence, and the sentence that was added to a `stalled` after one.

- State must arrive at half the rate of the last failed round, within 100 ms. The link's bytes count, and not the attempt's: a first version missed a channel that stalled with only padding in it.
- The VM's process holds the throttle on a lease, since a frozen agent can lift nothing.
- If the allowance is then spent, the reason is `throttle_wasted`, unless the guest needs more than a throttle and a pause together could carry, or its devices regrew under the throttle. Those need no path to show.

**What was tried.** The guest of the three scripts rewrites 8.8 MiB in 60 ms, on 200 Mbit/s. The real runs were at loads of 60 to 100 on 32 cores.

| | Simulator: the latest fault that it survives | Real: dark link at 200 ms | Real: 30% loss at once |
| --- | --- | --- | --- |
| Before | Dark, 200 ms | Now and then | 0 of 5 |
| The rule | Dark, 200 ms; frozen source and stalled channel, 150 ms | Not run | Not run |
| And pause in mid-round if the throttle is running out and the rest fits | The same | 2 of 4 | 1 of 4 |
| And the two below | Dark, 300 ms | 4 of 4 | 4 of 4 |

- A throttle stayed on through a fault once it had cost more than was left. But to begin again costs only what a pause cannot take, here 230 ms and not 370.
- It came back as soon as the path had caught up, while packets were still being lost. With little left, it now waits for a whole round at the old rate.

The dark link at 200 ms leaves about 40 ms to spare, and that script failed again at a load of 200. At a load of about 100, the frozen source failed 2 runs of 8 and the lossy moment 1 of 7.
So all three stay among the open ones.

**A slow moment was still taken for a stall.** That lossy run ended as `stalled`. It was not traced, but its last failed round had only 14 MiB/s of the link's 24, so a lossy path still had half of that.
The simulator gives the same answer for a link of 14 MB/s before the throttle, 8 in it and 25 afterwards. It also does for 8, 8, 25 and for 25, 15, 25.

The first idea was to compare with the best round so far. It was not built: in those two cases no earlier round is twice as fast, and it would take a path that is slower for good for a fault.
What came before cannot tell the two apart, but what comes after can, since rounds go on until half time. So the verdict compares what the path carried under the throttle with the latest failed round.
Below 85%, the throttle had no fair trial. When a throttle is lifted has not changed.

| Simulator, guests of 16 to 32 MiB | Before | Against the latest round | And at most the cap |
| --- | --- | --- | --- |
| `stalled`, of 28 runs whose link or cap is slow for a while | 14 | 0 | 0 |
| `throttle_wasted` with no lost pause, of 528 runs at 9 to 25 MB/s for good | Not run | 21 | 0 |

Those 21 were under a cap: a short round after a rest exceeds it by up to a third. A shaper with a burst of a megabyte or so might do the same, which would cost a drain its retries. That was not tried.
Seven of the 528 end as `throttle_wasted` because a pause was undone, by the older rule that an earlier attempt's loss is no fair trial.

**Turned down.** Not to count wasted time would move every such guest, and break the promise that one migration costs it at most a second. So a fault late in a throttle still fails that migration.
A drain then starts another, which may cost the guest its second again.
