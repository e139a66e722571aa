# The folder behind the claims

**The problem.** Claims need a shared filesystem, which can hang in a call that no signal ends, be unmounted, be another cluster's, or
answer from a cache. None of that may stop an agent, stretch a pause or run a VM twice.

## Who makes the calls

| Option | Verdict |
| --- | --- |
| Threads in the agent | Not built. A thread that hangs in the kernel keeps the agent's locks and ports, as the data disk [once did](bugs/agent-cannot-end-on-a-frozen-disk.md) |
| `baton-disk`, one system call at a time | Not built. A claim would take about ten round trips, each with two wake-ups on a busy host |
| `baton-disk`, one whole call at a time | Chosen. Up to eight for each agent, started when needed and ended after 5 idle seconds |

A call first had no time limit, since killing a process that hangs in FUSE or on a frozen disk may free nothing. But then
[a call outlived a mount that was replaced](bugs/hung-call-outlives-its-mount.md). The limit is now 20 s, and doubles with every eight processes that will not die.

Each call opens the folder, checks the cluster's id through that descriptor, and closes it. So a remount needs no restart.

**A wrong guess.** The backend first trusted the id that the agent had last read, since the agent read it only once. Then the agent came
to read it for every list of runs, and another cluster's folder would have been given claims. The backend is now told the id.

## What it costs

On one ext4 disk, on a 32-core machine with a load of about 65, in four rounds. The first also starts the processes and makes the folders.

| | Times |
| --- | --- |
| One claim alone | 4.3, 0.6, 8.1 and 0.8 ms |
| 2,000 at once from 80 hosts, until the last is synced | 774, 789, 683 and 360 ms |

## Checking two mounts

The two hosts may have no way to talk but the storage, and a signal that is read from a cache arrives just as the cache expires. So the
check signals by `link`, which the server decides: whoever loses a race knows that the winner's earlier files exist, and looks for them at once.

GlusterFS 10.3, with two clients on one machine, at a load of over 100:

| Settings | Races | Created twice | Wrongly absent | Old contents | Median claim |
| --- | --- | --- | --- | --- | --- |
| Caches off | 257 | 0 | 0 | 0 | 20 to 22 ms |
| Default caches | 142 | 0 | 0 | 128 | 19 ms |
| Caches off, but `--negative-timeout=1` | 182 | 0 | 158 | 0 | 25 to 26 ms |

The check is stricter than safety needs. Claims never change, and a stale answer only delays a VM. But a delay can keep a VM down, and the
check cannot tell for how long a cache keeps its answers, so it passes none.

A first version ended the race after a fixed number of changes of winner. On a storage that creates a name twice the hosts count those
differently, so one waited for the other until it gave up, and blamed the wrong thing. A host now also stops when it sees the other's report.
