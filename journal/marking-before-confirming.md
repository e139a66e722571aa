# A simulated guest confirms a write only once it is marked

## The problem

A [mark](bugs/unseen-rollback-starts-an-old-journal.md) on the shared storage shows that a store has gone back. It was written just after the guest had confirmed the write,
and not synced, because a running VM was promised to confirm writes while the storage is down. That left two ways to lose a write silently:

- The host dies before any mark lands, as in an outage of the storage (`unseen-rollback-loses-an-unmarked-write`). Every disk then holds what it would had the write never been made.
- A write of the mark hangs, the VM moves on, and the old mark lands on a newer one (`LateMark.ThatWasAlreadyOnItsWay…`).

No rule at the start can end the first, so the promise had to go. No real guest could keep it either.

## The rule

A process hears that the store has a client's write only once the mark covers it. The agent holds the answer back, so a process of 0.3.0 obeys under a new agent. A write becomes visible
in three ways, and each is marked first: the answer to an append; an arrival, which brings the source's unconfirmed writes; and a start, whose journal may end with writes that were never confirmed.

| Form of the mark | Why not, or why |
| --- | --- |
| The number, overwritten in place and synced | The cheapest sync, but a late call lowers it |
| A file for each process | A late call of the same process still lowers it, and a start would have to read back through the claims |
| One log for each host, synced once for all its VMs | A host of `drain-2000` has about ten writes a second, so few would share a sync. A start would have to find every earlier host's log |
| Mark and append at the same time | It saves a round trip, but a crash between the two looks like a rollback |
| **The file's size, raised by writing its last byte** | Chosen. No order of calls lowers it. It grows by a byte for each input |

Only the last was built. `ftruncate` would not do, since it also shortens.

Regrowths, checkpoints and arrivals are inputs that no client sees, and a process says so of an entry that holds nothing else. So a guest with no clients costs the storage
nothing, where it used to cost a write for each entry. The price is that a rollback which loses only such inputs is no longer noticed. At most half of an agent's calls to the storage are marks,
so that a paused guest's claim does not queue behind them.

## What it costs

One client wrote 500 times to one guest, on a local cluster whose storage is ext4. The versions alternated, at a load of about 100 on 32 cores, so these show the size of the cost and no more.

| For each write, three runs | 0.3.0 | Now |
| --- | --- | --- |
| Processor time of `baton-disk`, in µs | 187, 166, 186 | 339, 384, 357 |
| Median wait, in ms | 8.1, 7.9, 7.9 | 9.4, 10.4, 9.7 |

The clients of `drain-2000` write 1,070 times a second, so that comes to a fifth of a core, before the entries that are no longer marked. The drain itself has not been timed.
Growing a file costs little more than overwriting it: a write and a sync took 72 to 117 µs of processor time against 60 to 96.

## A second rollback

A mark says how long a journal is, and not what it holds. So a store that went back unnoticed twice, the second time to the disk that it first left, could bring a journal that was long enough
but ended with other writes, which had been stored and never confirmed (`SecondRollback.StartsNoJournalThatEndsWithOtherWrites`). Such a fork begins only where a process starts from a journal.

| Option | Verdict |
| --- | --- |
| Refuse a start if the newest claim has an epoch that the record lacks | No. Epochs repeat on the two disks, and it would refuse after a rollback that lost no write |
| Write a digest of the entry at the mark's end | No. Compaction replaces the entries, and the agent cannot read them |
| Put the writer's claim number in each entry | No. An append that is repeated under a new agent would be marked with a higher number than the stored entry has, and the right journal refused |
| Put the claim number of each start in the record, and mark that too | Chosen. Claim numbers never repeat, whatever the store does, and the record goes back together with the journal |

A VM that has never started again has branch 0, and pays nothing. Any other pays one more call for each host that it visits. Its first write after a start waits until the store has the report of that start.
The number is missed if the agent dies between the start and that report, and the next reports before it has read the claim. Only a second rollback after that would show it.

## What changed in the tests

`unseen-rollback-loses-an-unmarked-write` required its write to be confirmed while the storage was read-only. It now fails if a write that was confirmed is missing.
`test_one_mount_fails.py`, `test_storage_dir.py`, `hung_server.py` and `ClaimedHandover.AVmThatArrivesAsItsMountFails…` required writes on a failed mount, and now require that they wait and are kept.
The simulator's `JournalChecker` used to forgive every write when the store's disks were swapped. It now requires that no journal starts shorter than it was confirmed to be, unless an operator has accepted the loss.
