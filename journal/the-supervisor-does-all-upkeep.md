# The supervisor does all of etcd's upkeep

**The problem.** Two open bugs came from upkeep that the supervisor did not control.

- etcd 3.4 saves the end of a quota alarm at once, but its place in the log only with the next write. After a power cut it makes the puts that it had
  refused, and [a confirmed one then fails its condition](bugs/refused-put-displaces-a-confirmed-one.md). We worked the alarm out from the log, which fails
  if it began before the log does.
- Clients compacted the history. While a supervisor was paused they compacted beyond its last count of keys, which hid a write that its disk had lost.

| Option | Result |
| --- | --- |
| Work harder on the log | Two histories end with the same log and database, and need different answers |
| Require etcd 3.5, which remembers | Debian 12 has 3.4, disks do not go back, and the second bug stays |
| **etcd refuses nothing.** The supervisor raises the alarm, and clients heed it, as they already did | Chosen. No replay depends on an alarm |
| **Only the supervisor compacts,** up to a revision that it has counted | Chosen. A paused store of one is not compacted |

etcd counts only puts that are not nested, so each batch had carried a dummy one in order to be refused. Batches for a stock etcd still do, since
nobody else would raise its alarm. While the store is full the supervisor writes every 2.5 s, because etcd counts its free pages anew only when it writes.

**Cost.** The quota is soft: etcd's flush, the supervisor's look and the client's probe each take up to 100 ms. It lapses while every supervisor is paused.

**Kept.** A log that 0.1.0's controllers wrote can have refused puts. A founder with such a log still sends joiners its database, so that all agree, and
such a member does not restart under its old identity. Until those controllers are upgraded, the first bug is possible for a put that is refused between
the supervisor's last write and its clearing of the alarm. So the changelog says not to upgrade a full store.

**Tests.** `ForgottenAlarm.NoConfirmedPutIsLostThoughTheAlarmBeganBeforeTheLog` runs that history on a real etcd, in place of five tests on made-up logs.
`paused-store-of-one-misses-a-lost-write` used to compact the history itself, and now leaves that to Baton. In that form it still shows the bug in dec5fe2.
