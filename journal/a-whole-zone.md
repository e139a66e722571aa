# A whole zone

These runs were of 999f4dd0, a line of work that had moved guests' journals out of the store. Its listing in slices, its patience with a large store, its
huge pages, its savings on the planner's thread and its runner were ported from there. **The port has not run at this size**, and it asks only the store's
leader for slices, since a lagging member may answer from a bad copy. So the times below are that commit's.

## The question that one machine left

On 32 cores, 40,000 hollow hosts and their control plane keep 23 busy, and 50,000 did not finish starting ([a-fleet-at-its-peak](a-fleet-at-its-peak.md)). Only more machines can answer these:

1. Does one control plane run `zone.toml` at full size, through its faults? Can its store be backed up under writes, and restored?
2. How much of `fleet.toml`'s API p99, and of its needless redirections, is the product's, and how much comes from sharing cores with the hosts?
3. What happens when 1,000 of 40,000 hosts lose power during a rollout?

The smallest set for the first is 25 machines of 8 cores: the driver, one for each of 14 controllers (three of them with a member of the store), and ten for 10,000 hosts each.

Later: do the zone and the fleet still hold once journals have left the store? And how do 1,000 drains compare with one, where the cores are not shared?

They were virtual machines with Linux 7.3. Their network was tunnelled through their own cores, with a round trip of 2 ms; one copy of the store crossed it at 60 MB/s. Up to 27% of a machine's time was stolen.
**One control plane held the zone and kept its promises, but missed most targets of speed:** the drain took 1.09 times its floor, the API's p99 was 2.7 s, and
the API was back 45 s after all controllers restarted.

## The runner

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| Who inflicts a fault | Every share draws the same victims, and strikes its own | Orders from the driver | No machine then obeys another |
| How a share learns time 0 | A label on one host | A time that is agreed beforehand | Starting takes ten minutes, give or take one |
| Power switches | A panel on each controller's machine, set from the file | One panel behind a server | A hollow host is never cut, so only "off" has to be shown |

The store takes 1,700 to 3,000 new VMs a second. Creating them through four controllers, with a host's VMs together, was no faster (3b56f588).

**The checker first failed the zone**, with 5,052 complaints such as that a VM ran before its source had stopped. It allows clocks to differ by 50 ms, and these had no NTP. A separate exchange of timestamps later found them 150 ms apart.
Scaled to the machines' age during the run, that is 100 ms, and the worst overlap was 104. Each of the 51,638 arrivals had the digest of a stop. With those corrections, and the same 50 ms, nothing is left.
So across machines, an overlap of under 50 ms would not be seen.

## What broke

1. [The store's members called themselves damaged](bugs/busy-store-called-itself-damaged.md), and could not rejoin. That ended the first run.
2. **Controllers did not finish reading the store.** For each page etcd walks the rest of its index, of over two million keys. Slow pages were halved, which made more walks. After 80 s of it they held under a quarter of their usual mirror, though the store was also rebuilding a member.
   A listing also begins again if a compaction overtakes it, which took 30 to 60 s.
3. **The planner's thread was full**, at 99.9%.
4. **A controller with a stale mirror took the planning.** Its route changed twice in an election, so it listed the store again for 20 s. It saw only its own beats, and took the others for dead. It now waits for its watch. That fix has not run at this size.

### Reading the store

| Option | Why not, or why |
| --- | --- |
| Guess where to cut from the last page | Names are too uneven |
| Find cuts by counting ranges | Four or five more walks by every controller |
| Keep cuts, or the whole mirror, on the controller's disk | A new controller has neither, and a mirror on disk is one more thing that can be old |
| **The planner stores one key in 4,096** | It is only a hint, costs a hash for each write, and is in every backup |

| `fleet.toml`, all controllers restart; one run each | The API is back, s | Memory, MiB | A crash: first and last host, s |
| --- | --- | --- | --- |
| Before, on one machine | 14.7 | 2,534 | 0.5, 2.0 to 2.5 |
| Slices, on eleven | 6.8 | 2,586 | 0.46, 2.12 |
| And huge pages throughout | 4.1 | **3,446** | 0.19, 1.95 |
| And huge pages only while it reads (**kept**; a later commit) | 6.2 | 2,570 | 0.44, 1.95 |

The first two rows differ in their machines too. By count, slices take etcd's walk over 50,000 keys from over twice to under one and a half times. Page faults were a quarter of the core thread's work in a start.
The kept use of huge pages gained far less than we expected, and nothing that showed in the zone. Using them throughout also saves a seventh of the CPU, and shows that a crash's first 0.3 s is the kernel freeing memory.
But it passes the limit of 3 GiB. An operator gets it by setting the machine's huge pages to `always`.

### The planner's thread

Shares of a full thread, from one profile each with 5,000 sources. That way of looking for redirections has since been removed.

| | Before | After |
| --- | --- | --- |
| Reading every source's clock at each plan; now only when its turn comes | 12% | 1% |
| Looking for redirections four times a second; now once | 21% | 4% |
| Surveying a host's VMs at each report; now only its backlog | 18% | 2% |
| All, between waves of completions | 100% | 53% |

## The fleet's API, on cores of its own

Its p99 was 110, 73 and 61 ms, against 142 to 493 on shared cores. So about half was the sharing. In the last run 1.6% of calls took over 50 ms. The election made 0.4%, and four fifths of those over 100 ms.
The takeovers hardly show. The rest come in bursts of a second or two, whose cause was not found. We did not try a read index, since this etcd can serve stale reads.

## What breaks next

1. **Reads wait behind bursts of writes.** The zone's median was 12 ms while little finished, 50 to 70 during the drain, and 1,000 while 10,000 VMs restarted beside a backup. etcd then used about 2.5 cores.
   We suspect that hedging makes it worse, since a slow read is asked of more controllers. [Reads that may be a few seconds old](recent-reads.md) now avoid this, and elections too. After that, cells.
2. **Restarts hold a drain up.** For 30 s it started almost nothing, and fell to 1,900 migrations. Even alone it starts only 300 to 500 a second. Restarts have since been given [a window of their own](vms-that-are-down.md#restarts-and-drains).
3. **A controller needs 17 to 45 s to read the store**, and one whose connection breaks twice in a moment reads it all again. Watching again from its last revision would do.
4. **A member of the store takes three minutes to serve again.**
5. **Walks that remain:** the start and end of a rollout, a change of the fastest declared link, and a dry run whose destinations are all declared and slower than a source, or whose sources are not declared.
   Near 800,000 VMs, controllers stood still together for over a second; we suspect a hash table's growth.
