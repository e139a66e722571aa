# A link that goes dark late in a throttle still fails the migration

**How it shows.** A guest needs over half of its 600 ms of throttling. After 200 ms or more the link is dark for a second, and the migration ends as `stalled`. An independent test of
[the fix for an earlier outage](storage-outage-spends-the-throttle.md) found it. The VM runs on.

**Cause.** The guest rewrites its hot set within 60 ms of running freely. So the throttle must either outlast the outage or begin again, and what is left by the time that the silence shows is too little for both.

**Tried.** To give the lost time back would break the promise that a guest loses at most a second. The failure says that throttling was lost to a silence, and that another migration may succeed.
Its reason stays `stalled`, since a real livelock that meets a short silence looks the same.

In the simulator, the destination's agent was frozen for a second at each 50 ms from 0 to 350 ms into this guest's throttle.

| Change | Moves, of 8 | Kept |
| --- | --- | --- |
| None | 1 | |
| Always lift the throttle at a silence | 1 | No |
| And notice it after two pings, not five | 1 | No |
| And allow 700 ms of throttling | 2 | No |
| Instead, throttle again only once a round has failed on the recovered path | 1 | No |
| Instead, [bring it back only once the path can use it](dark-link-spends-the-throttle.md) | 5: up to 200 ms | Yes |
| And cut the round short, if the rest fits and 60 ms of throttling are left | 4 | No |

The last mended some silences of 150 and 300 ms. But at 200 ms its longer pause lost the attempt, where a whole round had moved the guest. That was not traced.

**What is left.** From 250 ms on, less than the 300 ms of a whole round remain once the silence shows. Throttling could also spend the part of a pause budget that the predicted pause does not need.
That was not tried: it takes from the margin of the pause itself. No fix can mend all: a guest that needs all its throttling, and meets a silence at the end of it, cannot move within the loss that it is promised.

**Since then,** [one rule](../throttle-evidence.md) has moved that boundary, and a migration that fails beyond it has a reason of its own, which a drain tries again.

**Tests.** The script of this name, which may still fail on a busy machine, and `Throttle.NoFaultInItIsHeldAgainstTheGuestOrCostsItMore`.
