# The store's log after a quota alarm, and the core's last changes

It is of aa0248a, on real processes, and reviews the changes to the core since ed9fc87. It was a short review on a busy machine, and most of it went to the store.

## What broke

| Script | What happens | Showed |
| --- | --- | --- |
| `restarted-member-makes-a-refused-put` | The fix for refused puts covers only a founder. A member that restarts its etcd for a revocation, after an alarm's end and before the next write, replays the refused put alone. **The store splits for good, and confirmed writes are lost.** The trigger was shown only with plain clients, and with the controller down | 3 of 3. Not with `--control` (1 run) |
| The same, with the controller started afterwards, and the lead moved to that member by hand | Baton's writes are then made on that member only. In two runs it was killed and the host rebooted: a confirmed VM was gone, and another was `missing` | The split 3 of 3, and the loss 2 of 2. Neither in 2 controls |

## What held

Six runs of 55 s, with three members, three hosts and a controller, under a checker of its own. None failed. They had 157 faults: 43 puts too large for the quota,
kills of a member, the whole store, an agent, the controller or a VM, pauses of a member, and revocations. Of 13,969 confirmed writes of guests and 14,024 reads, across
351 moves, none was lost or stale. At the end every member had the same keys, with all 5,344 conditional puts that plain clients had won, and no VM ran twice.
Writes never ceased for long in those runs, so they would hardly meet the bug above.

These were only read, and nothing was found: the founder's skip to an alarm's end (it skips no write), values with no checksum, the lock on a full disk's
folder, the controller that a restarted agent calls first, the destination's figure for a pause, and short pauses that pass slow ones.
No cut between nodes, no disk fault and no restore was tried.

## Leads

These were not run.

- `end_of_forgotten_alarm` gives up if the database has any alarm. Take two members' alarms, X and Y: X is cleared, a put is refused, Y is cleared, X is raised again, and
  the database is saved. A replay clears X, knows nothing of Y, and makes the put. A rival that is confirmed before the next save would be lost.
- It also leaves out an alarm that began before an accepted loss, though the log has its beginning. The known issue does not name that case.
- The known issue's 100 ms count from the first write after the alarm, and not from the alarm's end, as the README and store.md say.
- Members that serve never compare their keys or revisions, so any such split lasts. The same applied index with different revisions would show it at once.
- In `PauseTurns::grant`, a short pause that passes a slow one is behind it in the line, so it is not counted when the slow one asks for room. That is sound only while it ends within its budget.
