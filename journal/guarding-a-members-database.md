# A member loads no database while it answers clients

**The problem.** Two bugs of the store that lose data had one source. A leader sends its database file, which has no checksums of its own, to a member that
joins or lags. If the leader's disk has damaged that file, so is the copy.

1. A member that only lagged [answered from the copy](bugs/lagging-member-answers-from-a-bad-copy.md) until its supervisor had compared it. The script of that name showed it.
2. A copy that lacked a write [could found the store](bugs/short-copy-passes-a-disk-that-missed-the-commit.md), if the sender's disk was lost before the comparison.
   That was known from the rules alone. Two new scripts now show it on the programs of 0.3.0.

## The database in memory: not built

etcd's `--data-dir` would be in memory and its log on disk, beside a snapshot that ends in a SHA-256. No disk could then damage what a leader sends. A trial with one
member lost nothing in 12 kills and 7,734 writes, and about 1,100 lines of checks would go. It was weighed on paper, and left for these reasons.

- **The checks cannot go.** Every cold disk up to 0.3.0 has a plain database, and so has each snapshot that a member of 0.3.0 sends during an upgrade. Backups
  use the same reader. So it would add a second way to store, and delete little.
- **A member that was sent a snapshot has confirmed writes that no disk of its own can replay,** until it has saved one. etcd counts its vote at once. If the other
  member of that quorum then loses its disk in a power cut, confirmed writes are gone: two ordinary faults, where the present bugs need three.
- **It needs a tmpfs of up to twice the quota,** which is 16 GiB by default. A container has 64 MiB, and a user with no root cannot mount more.
- **The evidence would be lost.** 30 files of tests and their rigs read or damage the database's file. None would apply, and nothing would stand in their place.

## Keeping etcd from loading a copy

etcd stores a sent database by a rename, and switches to it by another. Something must act at that moment, even while the supervisor is paused.

| Option | Outcome |
| --- | --- |
| A seccomp filter that holds each rename | Tried before. It needs a third process, and the right to trace etcd |
| Landlock, to refuse the rename | Not built. Some kernels lack it, and it would also refuse etcd's own purges |
| inotify with `O_ASYNC`, whose signal is SIGSTOP. The supervisor compares the file, and lets etcd go on | Not built. It would save a second transfer. But the kernel hands a stop to one thread, which may be in `fsync` while the others load the copy, and anybody's SIGCONT undoes it |
| The same with SIGKILL. **Chosen** | The kernel marks every thread before the rename returns. A thread that renamed and then exited was killed first in 200 tries of 200. It needs no privilege and no process |

An earlier prototype also ended etcd at the rename, and was dropped since the member then joined anew, which takes a quorum without it. So the member now keeps
its identity, as it already did for a revocation. It starts closed to clients and unguarded, is sent the database again, compares it, and arms the guard.
It never gives up that identity for slowness while the others are no majority. `lagging-member-is-needed-for-the-quorum` tests that.

Without TLS, no certificate can close an etcd to clients, so joiners had the bug too. Such an etcd now listens at a spare port until it has been compared, and restarts again.

This also replaces the watch on the file's inode, and ends the moment in which a power cut left an uncompared copy with no mark.

**Cost.** A member that lags by over 5,000 entries is sent the database twice, and checks its disk once more. While its supervisor is paused, it stays down.
A defragmentation ends in a rename in the same folder, so etcd restarts after one too. To disarm the guard for that time would have left the bug in for that time.
Only a member that has itself reached the quota now defragments.

## What a copy must agree with

The old rule asked whether a waiting disk of the same founding had entries that it had not taken in. Each other kind of log was a hole: one of an earlier
founding, a joiner's old one, and any log at all if no entry followed the copy's snapshot.

| Option | Outcome |
| --- | --- |
| Drop the test of the founding from the old rule | Not built. By reading, it would pass the unit test but neither script: those disks are not asked, or only about an earlier revision |
| Believe only a witness that has the whole snapshot | Safe, but a store whose third member was merely behind would wait for an operator |
| Compare before etcd loads the copy, so that none is ever uncompared | Needs the stop that was ruled out above. Old disks would keep the rules alive |
| The copy must have the keys that the best log ends in. **Chosen** | Raft's own argument: the best of a majority's logs has every confirmed write |

Each member works out that end in the pass that checks its disk, and keeps it in the mark of the copy that replaces the log.

**Cost.** The best log may end in writes that were never committed. If no disk that has the whole snapshot is left either, the store waits for `--accept-data-loss`,
though nothing is lost. Nothing on the disks tells that case from the bug.

## Under load

Three runs of about four minutes, one of them on etcd 3.5, had 24 writers and a reader at each member, on a machine at a load near 100. Their 44 faults were lags of 16,000 entries (alone, with the third member or the leader
killed, with the supervisor paused, and with a power cut), defragmentation of all members at once, restarts of one, and power cuts during a founding. None of 428,000 confirmed writes was lost, none of 19,000 reads missed one, and the store always came back by itself.
In the first two runs, some readers ended early through a fault of the script's.
