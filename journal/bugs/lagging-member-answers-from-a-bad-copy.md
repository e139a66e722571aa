# Open: a member answers from a bad copy until it has compared it

**How it shows.** It was a known limit, [left by an earlier fix](paused-member-copies-a-bad-erasure.md). A member that has fallen far behind is sent the leader's database,
in which an erasure has gone bad since the leader's last check. Until its supervisor has compared the copy, it says that a confirmed key is absent.
Controllers ask only the leader, so one is misled only if this member is elected in that time.

**Cause.** etcd switches to the new database by itself, and answers on the connections that it already has. The supervisor learns of it afterwards.

**Not fixed.** These were weighed, and none was built.

| Option | Why not |
| --- | --- |
| Take the store's name out of etcd's certificate, as for a joiner | Open connections go on |
| Stop etcd when the file changes, and join anew | It still answers until the supervisor's next look. If a member is down, the store loses its quorum until that one returns |
| etcd's own checks for corruption | They run at a start or on a timer, not before an answer |
| Never send a database to a running member | The leader would have to keep its log in memory without bound |

A fix needs a check between etcd's switch and its next answer: a change to etcd, or a proxy before each member.

**Test.** The script of this name, which is expected to fail.
