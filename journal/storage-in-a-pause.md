# The storage in a pause

**The problem.** An independent stress test gave each host a FUSE mount that models one file server (`tools/workload/machine/slow_mount.c`). At 14 ms a request, a real guest's
pause took 319 to 461 ms, with 16 to 21 predicted: it made about 21 requests, and 12 to 15 were timed. At 200 requests a second, a drain of 16 idle guests moved 0, 8 and 1 of them
in 45 s, with about 9,000 requests, since each waiting guest had both its hosts search for its claim every second. On real NFSv3 in its period of grace, writes were fast and locks hung.

## What changed

| Before | Now |
| --- | --- |
| The destination read the shared claim in the pause, perhaps behind a periodic check | It reads it before it gives the turn, and has no call under way in the pause |
| It wrote, synced and linked its claim in the pause | It writes and syncs a draft before the turn. The pause links and syncs that |
| Each call first read the cluster's id, with three requests | Two. The link needs none, since the draft's name is on no other storage |
| The pause's claim queued behind other calls for one of eight workers | It goes first, and four more workers are kept for it |
| Each waiting guest searched from claim 0 every second on both hosts, and wrote a timing file | A host rehearses a link and a lock for all its guests. It rests for 1 s, or for three times what the call took |
| Locks were not timed | Each end adds its own: by `strace`, QEMU 10.0.2 makes 4 requests to give a qcow2 disk up, and 10 to take it over |
| Every search from 0 wrote a file in the root | In the folder that it searches, if that exists |

The rules of claims are the same: a draft is no claim, and the link is the same exclusive create. So the Spin models did not change.

## Figures

Three runs each, on a 32-core machine at a load of 100 to 140. The changes were measured only together.

| | 0.3.0 | Now |
| --- | --- | --- |
| Six pauses at 14 ms a request | 319 to 461 ms | 74 to 148 ms |
| 16 guests at 200 requests a second | At most 8 moved in 45 s; pauses up to 1,027 ms | All in 10, 13 and 34 s, with 1,067 to 1,292 requests; pauses of 39 to 279 ms |

Two more runs of the drain, side by side at a load of 220, moved only 14 and 7 guests in 45 s, and one pause took 434 ms. The storage served 20 to 30 requests a second,
and the guests were still copying, so they seem to have lacked cores.

The first rehearsal linked to a name like a draft's, whose lookups the model takes to be cached, and so predicted half of the claim's time.

## What is left

A move still makes about 70 requests, of which the check of the storage's id in each call, the destination's search from 0 and the source's two reads are the most.
A destination could be told the number of the newest claim, and a source that holds the claim need not read it again.

Storage that fails or turns slow in the 2 s after a rehearsal is still met in the pause. A real guest cannot run anywhere without its disks, and resuming it with no claim would let it run twice.
