# A member answered from a bad copy until it had compared it

**How it shows.** It was a known limit, [left by an earlier fix](paused-member-copies-a-bad-erasure.md). A member that has fallen far behind is sent the leader's database,
in which an erasure has gone bad since the leader's last check. Until its supervisor has compared the copy, it says that a confirmed key is absent.

**Who is misled.** A controller, if in that time this member is elected, or the controller cannot reach the leader and goes through this member.
Going by the code, so is a backup that asks this member first and ends before the comparison. [A controller's listing](controller-lists-from-a-bad-copy.md) no longer asks followers.

**Cause.** etcd switches to the new database by itself, and answers on the connections that it already has. The supervisor learns of it afterwards.

**Fix.** [The kernel ends an etcd that is sent a database](../guarding-a-members-database.md), and it starts again closed to clients.

**What was tried before.** etcd switches by renaming a file. Two prototypes ran it under a seccomp filter that holds each rename until another process has looked at it.
Both were given to `--etcd`, and both passed the script.

| At that rename, the prototype | Why it was not kept |
| --- | --- |
| Fails it, so that etcd exits and the member joins anew | With the third member down and no damage at all, the store took no write in 40 s. It needs that member back, so an ordinary pair of faults becomes an outage |
| Marks the copy as uncompared, takes the store's name out of etcd's certificate, and shuts down etcd's client connections | The store kept its quorum. But this is only half of a fix, and the whole is too large to be sure of: see below |

The second lacked these:

- The supervisor must let clients in again after the comparison, and must not do so by renewing the certificate before it. Two processes would write that file.
- The process that looks cannot be the supervisor, or a pause of that would stop a leader, whose log also renames files. So each member needs a third process,
  whose death or pause stops etcd at its next rename.
- It needs Linux 5.6 and the right to trace etcd, which containers and hardened machines withhold. There the member would have to refuse to start, or keep the bug.
- Without TLS, there is no certificate by which to keep clients out.

These were weighed and not built.

| Option | Why not |
| --- | --- |
| Stop etcd when the file changes | It still answers until the supervisor's next look |
| etcd's own checks for corruption | They run at a start or on a timer, not before an answer |
| Never send a database to a running member | The leader would have to keep its log in memory without bound |
| A proxy before each member | It too needs a process of its own, and every write would pass through it |

**Test.** The script of this name, and `RenameGuardTest`.
