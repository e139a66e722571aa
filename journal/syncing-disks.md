# Who syncs a guest's disks

## The problem

A pause must find little to flush, and must know how long that takes. So something flushes while the guest runs. But storage may report a lost write only once, and
then to that flush. Each earlier answer broke something else, and independent tests of real guests found each:

| 0.3.0 | Because |
| --- | --- |
| A sync just after a failed flush ahead succeeded, and a guest with its cache off was never told | The error was passed on by a `blkdebug` node, which came milliseconds late and failed only flushes |
| [The guest froze](bugs/flush-error-freezes-a-running-guest.md) | To add a node, QEMU's main thread waits for every request in flight |
| [A passing error pinned a guest that had lost nothing](bugs/passing-outage-pins-a-guest-that-lost-nothing.md), and [a write was missed](bugs/write-after-a-sync-is-taken-for-flushed.md) | Whether a disk had unsynced writes was guessed from samples of QEMU's counters |
| [qcow2 tables overran a pause](bugs/unflushed-qcow2-tables-overrun-a-pause.md) | Baton flushed the file, and the tables are in QEMU's memory |
| A moved guest lost synced writes | `virtio_load` copies a disk's configuration space, and never applies its cache mode |

## What QEMU 10.0.2 allows

Read in its source. Only the first was built.

| Option | Why not |
| --- | --- |
| Write-through for every disk | Small writes took twice as long on raw, and four times on qcow2. `write-after-a-sync-is-taken-for-flushed` still took 2.03 s, and reads waited 6.1 s of 15 in `flush-ahead-holds-up-the-guests-disk` |
| Write-through only in a migration | `qemu-io reopen` refuses while a device is attached. A write to the configuration space does it, but the guest can see that, and the first such write takes the error of all the earlier ones |
| `cache.direct=off`, for which QEMU remembers a failed sync | It remembers for good, and to reopen a node drains it under the big lock |
| A `blkdebug` node from the start, with a breakpoint to hold the guest's flush | A guest that resets its disk then drains it under the big lock, and the monitor can no longer release it |
| `werror=stop` | It applies only to the guest's requests, and tries a flush again, which then succeeds |
| No flush ahead at all | Errors would be safe, but nothing would bound a pause |

## The choice

Nothing in QEMU can hold one sync back until another's result is known. The kernel can. QEMU already runs under a seccomp filter, and a second one hands each `fdatasync` to `baton-qemu`,
which makes it on QEMU's own open file (`SyncRelay`). It sees every result before QEMU does, so one rule is enough: **once a sync has failed that had writes to save, every sync of that file fails, until the guest has heard of it.**

- The guest has heard once QEMU's count of its failed flushes has risen, or that of its failed writes if the cache is off (`HeardErrors`). In doubt it hears twice.
  At first a failed call was taken for the guest's if QEMU ran and had been asked for no flush. An independent test lost a write that way: qcow2 also syncs to order its own tables, and drops
  that error in a discard, or gives it to an unrelated write (`discard-hides-a-lost-write`, `write-to-a-new-table-hides-a-lost-write`). 0.3.0 has the second of those.
- QEMU's migration flushes too, and fails with it. So a guest cannot leave with an error unheard, and the handover waits for nothing.
- With its errors safe, the flush ahead can be QEMU's own again, through its NBD server (`Flusher`), as in 16b8e1ad. That writes the tables, and is skipped exactly when nothing was written.
  It begins only after the first pass over the memory, and slow ones are spaced out, since qcow2 holds its lock for part of each.
- On raw, QEMU takes a disk for unflushed after a write that it has synced itself, with the cache off. inotify tells that case apart. Without an inotify instance, every file counts as written.
- `ENOSPC` from a sync becomes `EIO`. QEMU would otherwise pause the guest and sync again.
- The destination writes one byte of each disk's configuration space through the monitor, and QEMU then applies the cache mode that was in the stream. That needs nothing of the source.
  It also mends a guest that 0.3.0 has already moved, unless the guest has read that space since.

A first version sent a status as soon as a flush ended. If that met a query, the agent took the answer for no answer, and one migration in a run of tests stood still. It now waits to be asked.

`blkdebug`, the trace log, the samples and Baton's own descriptors are gone.

## Writes that are lost together

An independent test lost 48 writes of a qcow2 disk, with its cache off, in one failed sync. 36 to 41 were confirmed, as in 0.3.0: QEMU makes their syncs one at a time, and the
first error counted as heard. Syncs now fail until every request that was in flight has returned. An empty QMP `transaction` waits for that, on all of the guest's disks.
QEMU does not document this, so `write-through-confirms-writes-lost-with-another` must be run on each new QEMU. A longer fixed wait was rejected: any length can be too short.

## What it costs

A write costs nothing more. A sync costs two more switches of thread. All figures are from a machine at a load of 80 to 120, with the two run alternately.

| 4 KiB writes | Plain | Relayed |
| --- | --- | --- |
| `qemu-img bench` on tmpfs, a flush after each, on one core (3 runs) | 20 to 26 µs | 31 to 39 µs |
| The same on any core | 33, 38 and 109 µs | 60 to 64 µs |
| The same on the local disk, raw, median of 7 | 692 µs (300 to 1,168) | 822 µs (400 to 1,030) |
| The same on qcow2 | 3,024 µs (1,550 to 4,726) | 4,282 µs (3,390 to 4,518) |
| No flush, raw, 1 and 32 at once | 242 and 74 µs | 236 and 76 µs |
| `dd` in an emulated guest, against 0.3.0, median of 7: raw | 520 µs (360 to 840) | 500 µs (380 to 620) |
| The same on qcow2 | 600 µs (480 to 1,700) | 520 µs (440 to 1,460) |
| With the cache off, so a sync for each: raw | 1,460 µs (660 to 2,960) | 1,600 µs (860 to 2,520) |
| The same on qcow2 | 1,380 µs (880 to 1,760) | 980 µs (780 to 1,800) |

The rows for the local disk are mostly noise, and have not been taken on a quiet machine. A sync takes about 25 µs more where a core is free, and each switch waits its turn where none is. The first is over a tenth only for a guest that syncs every write and gets that done within 250 µs.
Letting calls through untouched outside a migration would save half of it, but QEMU also flushes when it pauses a guest on full storage, and that result must be seen.

### Against plain QEMU

A first comparison, at 90f13ee6, failed by a mistake in its script. This one is of 5391a543, on 32 EPYC cores that ran nothing else, with 0.1 s stolen (`journal/x/writes.py 9 2000` in 7c355583, which stopped after six rounds).
Each round boots the small guest under Baton, and then under plain QEMU with the machine, processor and disk options of Baton's command line. GNU `dd` makes 2,000 direct writes of 4 KiB to each preallocated disk.

| µs a write: median and range | Baton | Plain | Ratio |
| --- | --- | --- | --- |
| Raw, unsynced | 439 (386 to 459) | 445 (394 to 500) | 0.99 |
| Raw, each synced | 1,033 (926 to 1,070) | 995 (917 to 1,079) | 1.04 |
| Raw, cache off | 596 (531 to 632) | 549 (480 to 635) | 1.08 |
| qcow2, unsynced | 425 (412 to 456) | 440 (372 to 490) | 0.97 |
| qcow2, each synced | 1,017 (971 to 1,069) | 1,005 (876 to 1,067) | 1.01 |
| qcow2, cache off | 600 (549 to 684) | 527 (492 to 565) | **1.14** |

**The last row misses the limit of a tenth**, and Baton was the slower in all six of its rounds. The four rows with syncs cost 12 to 73 µs more, where the estimate above was 25. The ranges are wider than that, so they do not show that qcow2 differs from raw.
This disk syncs fast, and emulation takes most of each write's time. Under KVM the same microseconds would be a larger share; that was not measured.

## What remains

- A write that was still in flight as a flush failed used to be missed. That is [fixed](bugs/write-in-flight-hides-its-own-loss.md).
- As under plain QEMU, a guest with its cache off hears of a lost write from a later write.
- A file that cannot bypass the page cache fails every sync after its first failure, until the guest is stopped and started. That is QEMU's rule.

## Other state that the stream leaves out

| State | Finding |
| --- | --- |
| Block sizes, alignment, discard limits | QEMU asks the host only of a block device. For a file they are constants of the machine type |
| A raw disk's size | The destination takes it from the file. A smaller one is now refused. A larger one keeps true what the guest was told |
| Read-only, number of queues, features | They follow from the spec, and QEMU refuses a stream whose features it lacks |
| A write that waits for room | It is in the stream |
| The kernel and initrd | QEMU maps them, and reads them at each reset. It now gets a sealed copy, and a move is refused while the file differs from that |
| A panic, or a failed boot | They are in Baton's handover |
