# A link that goes dark late in a throttle still fails the migration

**How it shows.** A guest needs about 400 ms of its 600 ms of throttling. After 200 ms the link is dark for a second, and the migration ends as `stalled`. An independent test of
[the fix for an earlier outage](storage-outage-spends-the-throttle.md) found it. The VM runs on.

**Cause.** The guest rewrites its hot set within 60 ms of running freely. So the throttle must either outlast the outage or begin again, and what is left by the time that the silence shows is too little for both.

**Tried.** To lift it at a silence mends some outages in the first part of a throttle. To give the lost time back would break the promise that a guest loses at most a second. The failure now says
that throttling was lost to a silence, and that another migration may succeed. Its reason stays `stalled`, since a real livelock that meets a short silence looks the same.

**Tried later, and not kept.** In the simulator, a silence of a second began at each 50 ms from 0 to 350 ms into this guest's throttle. So it can fail after an early one too.

| Change | Moves, of 8 |
| --- | --- |
| None | 1 |
| Always lift the throttle at a silence | 1 |
| And notice it after two pings, not five | 1 |
| And allow 700 ms of throttling | 2 |
| Instead, throttle again only once a round has failed on the recovered path | 1 |

Traces show why. After a silence the throttle comes back at once, and gains nothing for 200 ms or more while the path recovers. The last change ends that waste. But the early case
then lost its attempt at the pause, which was not traced. And the case at 200 ms has 318 ms left, where a whole round needs about 350.

**Left to try.** What is left would fit the budget after about half of a throttled round, but a pause waits for the round to land. To pause within a round would mend more cases. It changes the
path of every pause, and was not tried. No fix can mend all: a guest that needs all its throttling, and meets a silence at the end of it, cannot move within the loss that it is promised.

**Tests.** The script of this name, `Throttle.ASilenceLateInItCostsOnlyTime` and `ASilenceAtItsStartCostsAWriterOnlyTime`, which are expected to fail.
