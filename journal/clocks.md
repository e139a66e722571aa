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
out.

## The deadline on the source's clock

Twenty seeds in ten million migrations still paused a VM late. We traced two more, 70016004 and 70200973: in each a new
planner opened the attempt within a millisecond of taking over, and every controller was then lost for 13 to 15 s. And on real
processes, a restart of the source's agent during an outage of 25 s moved a VM long after its deadline of 10 s, in a
migration that was reported to have taken under 10 s. The simulator excused that as a fault of the source's own.

| Option | Why not |
| --- | --- |
| Only echo the identity of the planner's clock | It leaves the restarted agent, and the reported duration |
| Keep the start in the VM's process too | An agent can die before it has told the process, and every kind of hypervisor would have to do it |
| Fail any migration whose source cannot place its start | An easy migration would fail for a controller's fault, and the duration would still be wrong |
| The host sends its clock's reading, with no echo | A heartbeat that waited for a paused controller would cut the deadline short by as long |
| Every host echoes each new planner | 40,000 heartbeats to pass on at each takeover, and a reading drifts out of use in minutes anyway |
| **Hosts that may be sources echo the clock with their own readings, and the planner records the start by the source's clock** | Chosen |

The machine's monotonic clock outlives the agent, and the store outlives both, so one number in the attempt is enough. It
goes in the write that opens the attempt; no write was added. The echo bounds the host's clock from both sides. The start
takes the upper bound and the age takes the lower, so neither can cut a deadline short. An echo whose bounds are over a
second apart is ignored: a paused agent had otherwise placed a start 1.5 s late. That limit decides only when a migration
may start. What a host says of its clock is used for its own migrations alone.

Hosts no longer remember 32 planners' clocks or each migration's earliest age, and the 5 s wait is gone. The age in a
record's view remains for agents of older versions, which must still be drained. The checker now excuses no switchover in
a pause that began after the deadline. It still excuses the pause itself on a faulty source, since a VM process that was
stopped can obey an old order; the agent then finds that the budget has gone, and undoes it.

It costs the first migration from a host one more round trip to the planner. Heartbeats between controllers used to be
hints only, and now a host's migrations cannot start without them. A source that reboots while the planner also changes
has no clock left that spans the migration, so that fails, even if time was left. A migration that ends before the new
planner has heard its source is still reported by cluster time, which leaves out the outage.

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
