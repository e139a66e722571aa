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

## Pauses still crowded each other

That drain then failed once in CI: five pauses took 390 to 411 ms, with about 250 predicted. The server answers in order, and a claim is four requests, one after another.
So at 200 a second each call that is under way, on any host, adds 20 ms to a pause. A source had up to 8 under way and each destination 12, and several guests claimed at once.

| Change | Requests for a move |
| --- | --- |
| The destination's first call, which only had to show that it can write, writes the draft of its claim. It used to search from 0, and write and remove a file | From 10 + 5 to 5 |
| The source gives the shared claim's number with its request for a turn | From 7 to 5 |
| The source does not search. It reads the claim that it remembers as it drafts the next, and the exclusive link tells it if that was not the newest | From 15 to 12 |
| Once the record names the destination that its claim named, the source has no end to write, and so reads nothing | From 7 to 0 |
| The destination's link and the removal of its draft | 5, as before |
| A host makes these calls one at a time for real guests, and begins none during a pause's claim | |
| A real guest's turn counts its claim's time, and lasts until the claim is made | |

A simulated VM's move now makes 27 requests, counted at the mounts. A real guest adds about 9 lookups of its images, and each host 12 for a timing, at most once a second.
The drain of 16 guests, at loads of 30 to 80 on 32 cores; the last two changes were measured only together with the others:

| Requests a second | Before: longest pause of each run | Now | Before: requests; seconds | Now |
| --- | --- | --- | --- | --- |
| 200 | 316 and 352 ms | 101 to 131 ms in six runs at loads under 50; 146 to 195 in three on a busier machine | 1,030; 5.3 | 660 to 696; 3.6 |
| 150 | 305 ms | 132, 169 and 174 ms | 1,087; 8.4 | 660 to 696; 4.6 |
| 100 | Not run | 209, 230, 237 and 263 ms | | 660 to 696; 7.0 |

| Not chosen | Why |
| --- | --- |
| The source creates its claim in one call, with no read | If the mount then hangs, that claim may yet appear, and a cancelled migration cannot end. A draft commits it to nothing |
| Skip the check of the storage's id where a file's content shows which storage it is | It saves 2 requests, and would miss a copy that has been given another id |
| One call at a time for simulated VMs too | Their pauses touch no storage, and a disk makes syncs together if they come together |

**A mistake.** The first build forgot a replaced source's process, but not that it had once been announced as a destination, and so wrote the end of an empty `optional`.
Only the simulator met that, in one seed, after a claim whose outcome was unknown.

A draft now lasts through precopy, so a destination that crashes leaves one. It is named by the token that the source has from `Accept`, and the source removes it when the attempt fails.

## Guests with disks

`real-guests.toml` with `storage.delay_ms=10` and `storage.requests_s=500`, one run each at a load of about 45. The aim was a pause of 100 ms, and every guest moved.

| | Moved | Pause: median, longest | Requests a second |
| --- | --- | --- | --- |
| 3 guests | 3 | 61, 73 ms | 220 |
| 24 guests, each with 2 writes a second | 24 | 77, 122 ms | 375 |
| The file as it is: 10 writes a second | **17 of 24** | **196, 336 ms**; two were over the budget | 500, throughout |

A guest's write is at least a write and a sync, so in the last row the guests alone ask for 480 of the 500, and Baton's calls wait behind theirs.
No pause of 100 ms is to be had from that server. But pauses that were predicted just within the budget overran or were undone: one timing is a poor guess of a queue that varies.

## A real guest's move, and the saturated server again

Counted at the mounts, with the images on them too, for one idle guest with a kernel, an initrd and a raw disk. The aim of 30 is missed.

| Part | Requests |
| --- | --- |
| Claims, with [the floor](old-claims.md) | 30, as for a simulated VM |
| One timing on each host, which all its guests share | 13 each |
| Lookups of the three images, on both hosts | About 50. The model counts every `stat`, most of which an NFS client answers itself |
| The destination's copy of the kernel and initrd | 114 reads of 128 KiB. A guest that boots from its disk has none |
| In precopy, over 10 s | None but those of [the storage's mark](which-storage.md#a-mark-that-an-old-copy-lacks). Once the attempt is armed, the source's host times the storage once a second |

`real-guests.toml` at 10 ms and 500 requests a second, once more and at a load of 40 to 60: 16 of 24 moved, with pauses of 204 ms at the median and 309 ms at most, and two over the budget. The server was saturated throughout, and a claim took about 260 ms.
That follows from the file. Once 24 guests each have a request waiting, every request takes 24 / 500 s + 10 ms = 58 ms, and a claim needs at least a link and then a sync. So no pause there can be under 116 ms while claims stay in it.
To move them all, Baton would have to keep to the 20 requests a second that the guests leave. It would admit guests by the storage's spare rate, as it does by links'. That was not built.

## Backing off does not help

The eight hosts' timings ask for about 35 requests a second of the saturated server, where the guests leave 20. So the next idea was that a host rests longer while its claims are slow.
It was tried in a queueing model of the workload, not on the programs: 24 writers, the requests of each move as counted above, and the rule for when a claim fits. Eight seeds, of 24 guests each.

| Rest between two timings | Seeds in which all moved | Pauses over 300 ms |
| --- | --- | --- |
| As now: three times the call, and at most 4 s | 5 | 132 of 162 |
| Twenty times a slow call, and at most 16 s | 8 | 106 of 192 |
| Doubled after each slow call, to at most 8 s | 8 | 179 of 192 |
| As now, with no copy of the kernel and initrd | 8 | 152 of 192 |

The model overruns far more often than the programs do, since it has no turns and no watchdog. But it shows why more guests move: a longer rest keeps one lucky timing for longer, and every waiting guest then pauses on it.
That trades a refusal for an overrun, so it was not built.

In the model of the file server a claim is four requests in a row: the lookup of the new name, the link, a lookup after it, and the sync, beside which the floor is read. The guest's own write or flush comes before them.
Five requests of 58 ms, and the 35 ms of any pause, do not fit 300 ms. The kernel makes both lookups, and the sync and the floor are what make the claim safe.

On the programs, at 55b8aad7 on 32 idle cores, one run each at 10 ms a request: with 500 requests a second and a budget of 600 ms, all 24 guests moved, with pauses of 296 ms at the median and 428 at most.
With 1,000 a second and the usual budget, all moved, with 78 and 150 ms. Both runs kept every promise. The requests of a move were not reduced.

## What is left

The queue is each host's own. Many hosts that saturate one server still lengthen each other's claims, and only the timing before a pause then holds a guest back.

Storage that fails or turns slow in the 2 s after a rehearsal is still met in the pause. A real guest cannot run anywhere without its disks, and resuming it with no claim would let it run twice.
