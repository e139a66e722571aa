# Time without wall clocks

## The problem

Controllers wrote their wall time into records, and other controllers subtracted it from theirs. With one controller
three minutes ahead, migrations failed at once with `deadline`, since a source was told that its migration was already
three minutes old. The same subtraction erased finished records early, and made a drain count migrations from before it
began. Names were made from wall time too, so lists were out of order. The simulator had missed all this because its
controllers' clocks agreed to within 500 ms.

## The options

| Option | Why not |
| --- | --- |
| Refuse to serve when clocks disagree | It turns a wrong clock into an outage, and cannot tell which clock is wrong |
| Each planner times everything from when it first saw it | Every takeover would restart every deadline, and a daily restart would keep receipts for ever |
| A hybrid logical clock | It follows the clock that is furthest ahead, so one wrong clock still expires everything |
| Monotonic time, where everyone follows the highest reading | A controller that wakes from a pause has counted time that a newly started one has not. The clock would jump, and cut deadlines short |
| Let hosts carry the time through an outage of all controllers | One faulty or hostile host could expire every record |
| **The planner's monotonic clock, through the store; order by revision** | Chosen |

It costs one small write every 300 ms, whatever the fleet's size, and three pairs of integers in a migration's record.
Order does not use cluster time, because a controller's estimate of it is late by a trip to the store, and a client can
make its next call sooner than that.

## What it gives up

Cluster time stands still while no controller runs. A source that already knows of a migration keeps its deadline through
that. One that did not could not at first: the simulator found a seed in which every controller lost power for 15 s before
the source had heard of its attempt, and the VM then moved 17 s into a deadline of 10. We wrongly concluded that only a wall
clock could have told, and relaxed the checker. But the source itself had seen that time pass. Heartbeats now carry cluster
time and the identity of the planner's term, and so does an attempt's start, so the source can place that start on its own
monotonic clock. It uses this only for its own migrations, so a faulty host can expire nothing else. That was not enough:
in another seed a restarted controller began a migration before its source had called back, and then failed again. So a
migration now stays queued until its source has reported. The checker is strict again, and excuses no outage. What is left
is a source that still never heard of that term, or whose agent has restarted.

Long campaigns still find the first of these. When this was written, seeds 201822, 401054 and 1100926 failed promise 3: the
VM was paused 31.8, 12.6 and 12.8 s into deadlines of 15, 10 and 10 s. Waiting for the source's report is not enough, since
the report may be older than the planner's term, and the wait ends after 5 s. We tried letting a source that has missed a
term count from the last earlier clock that it heard. Those three seeds then passed, and promise 3 held in 2.5 million
migrations that met a fault. But three other seeds (1162, 9035, 602456) then failed with `deadline` too soon, one after
5.2 s of 10: such a source cannot tell whether cluster time stood still before the missed term or after it. We left that
out. The exact remedy, not yet built, is for hosts to echo the identity of the clock that they last heard, and for a
migration to stay queued until its source has echoed the current one.

## What we did not expect

- **gRPC's timers wait on the wall clock**, through Abseil. A controller whose clock was set back by 50 minutes while the
  store was down did not reconnect. Monotonic deadlines on calls do not help. Replacing `gpr_cv_wait` would miss the
  timers that use Abseil directly, so the programs define `syscall()` and move such waits to the monotonic clock. A step in
  the microseconds between Abseil's reading the clock and that call would still lengthen one wait.
- A preloaded library that shifts only `clock_gettime` cannot show that fault faithfully, since the kernel would go on
  waiting by the true clock. That is why the runner has a library of its own, which also shifts futex waits.
- `from_ms` clamps at about 397 days. The first version would have stopped the clock of a cluster of that age.
- Revisions start again when a backup is restored into a new store, so new records would have sorted before the old.
  Each controller now adds an offset, which it works out from the records that it mirrors.
- Certificates were valid from an hour before they were issued, which is exactly the runner's default step. An earlier
  start gives nothing away, so they are now valid from 1970.
- A clock that ran past the authority's expiry and was then put right left the authority untrusted until a restart.
