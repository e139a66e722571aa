# A link that goes dark late in a throttle still fails the migration

**How it shows.** A guest needs about 400 ms of its 600 ms of throttling. After 200 ms the link is dark for a second, and the migration ends as `stalled`. An independent test of
[the fix for an earlier outage](storage-outage-spends-the-throttle.md) found it. The VM runs on.

**Cause.** The guest rewrites its hot set within 60 ms of running freely. So the throttle must either outlast the outage or begin again, and what is left by the time that the silence shows is too little for both.

**Tried.** To lift it at a silence mends an outage in the first part of a throttle. To give the lost time back would break the promise that a guest loses at most a second. The failure now says
that throttling was lost to a silence, and that another migration may succeed. Its reason stays `stalled`, since a real livelock that meets a short silence looks the same.

**Tests.** The script of this name and `Throttle.ASilenceLateInItCostsOnlyTime`, which are expected to fail.
