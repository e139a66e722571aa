# What claims cost

## The problem

Claims, placement by resources, the shared handover and the store's new rules were merged on one day, and
`drain-2000.toml` then took 30% longer. These runs are in turn on a quiet 32-core machine, with a round trip of 2 ms,
0.5 ms of jitter, and seeds 41701 to 41703. The floor is 38 s.

| | Over floor | CPU s/GiB | The machine's CPU s | Migration p50, s | Sent over state |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 (dec5fe2) | 1.70, 1.51, 1.44 | 41, 35, 31 | 2113, 1875, 1752 | 50, 44, 36 | 1.09 to 1.14 |
| Merged (d4dc228) | 2.20, 1.98, 1.83 | 51, 42, 39 | 2559, 2247, 2114 | 73, 60, 59 | 1.15 to 1.20 |

## The cause was a bug, not the claims

A watched erasure has no value, so it has no checksum. The mirror took it for damage, and listed the whole store again.
Every arrival compacts its VM's journal, which is an erasure. 465741c had already fixed that, for a test that failed.

So we ran the fixed code (b9f3e97) in turn with 0.1.0, and then once with only that fix taken out. All were under
`perf record -a -F 25`. CPU by program is for the drain alone. The last row is how long the machine's cores waited for its host.

| | 0.1.0 | Fixed | Fix taken out | Fixed, storage in memory |
| --- | --- | --- | --- | --- |
| Over floor | 1.63, 1.45, 1.51 | 1.50, 1.49, 1.48 | **1.99** | 1.75 |
| CPU s/GiB | 38.2, 32.8, 33.5 | 35.6, 33.4, 33.3 | 41.3 | 39.0 |
| The machine's CPU s | 2081, 1797, 1832 | 1860, 1837, 1825 | 2233 | 2034 |
| Sent over state | 1.12, 1.10, 1.11 | 1.14, 1.12, 1.11 | 1.16 | 1.14 |
| Migration p50, s | 43, 39, 40 | 41, 36, 39 | 44 | 46 |
| Pause p99, ms | 136, 131, 139 | 152, 154, 132 | 141 | 154 |
| Attempts lost | 60, 28, 58 | 94, 72, 53 | 71 | 50 |
| Pauses undone | 91, 37, 82 | 152, 123, 80 | 107 | 89 |
| Half of the attempts open, s | 2.9, 4.0, 2.2 | 5.6, 6.8, 5.1 | 5.8 | 6.2 |
| From setup to accept, p50, s | 0.19, 0.12, 0.15 | 0.11, 0.09, 0.10 | 0.10 | 0.12 |
| From grant to the source's end, p50, s | 1.9, 2.0, 2.6 | 3.0, 1.7, 1.7 | 1.9 | 2.9 |
| CPU s of agents' own threads | 629, 583, 592 | 617, 592, 583 | 719 | 715 |
| CPU s of VMs | 216, 153, 151 | 168, 151, 153 | 219 | 201 |
| CPU s of `baton-disk` | 52, 50, 51 | 58, 64, 65 | 67 | 52 |
| CPU s of controllers' own threads | 52, 47, 50 | 51, 48, 49 | 61 | 57 |
| CPU s of etcd | 79, 68, 73 | 62, 65, 65 | 97 | 69 |
| Idle CPU s | 271, 239, 248 | 235, 277, 256 | 490 | 328 |
| The disk's flushes, thousands | 38, 33, 36 | 46, 52, 49 | 62 | 36 |
| Cores waiting for the host, s | 22, 9, 9 | 8, 4, 6 | 4 | **71** |

With the fix out, the controllers listed the store 743 times, and the whole loss came back. That is one run, on the third
seed, but it matches the three of d4dc228. The first run on a fresh machine is slow for any commit: 107 CPU s went to
clearing pages that its host had yet to supply.

## What claims do cost

About 13 CPU s in `baton-disk`, which is 6 ms a migration and under 1% of the drain; and 13,000 flushes, which is their
six syncs a migration. No wait for them shows in the stages. So the storage's threads, its syncs and its check of the
cluster's id stay as they are. The runner's storage stays on the disk that etcd uses, too. The run with it in memory was
disturbed by the host, and shows only which flushes are the claims'.

More pauses were undone than in 0.1.0 on two seeds of three. The ranges overlap, and we did not find a cause.

## Attempts opened later

Half of them were open after 5 to 7 s, against 2 to 4 s. The drain was no longer, since the first attempts fill the
uplinks. We suspect the bookings. Every placement on a host with a memory limit writes one
([placement-by-resources.md](placement-by-resources.md)), and by b9f3e97 the runner gave each host a limit, as an agent
does by default. Writes of one key go one after another, so a batch holds one placement for each host.

A booking is a *touch*: it puts the value that its condition requires, to raise the key's revision. Touches commute.

| Option | Verdict |
| --- | --- |
| Keep a margin free, and create larger VMs in two steps | Not built. It is a second way to book |
| Put the booking once for each batch, whatever becomes of its placements | Not built. A batch that failed would raise the revision, which can hide a rollback |
| Put it once, by a chain of `else` branches that repeat each placement's conditions | Built in da8a14f, and taken out. The key is written exactly when one of them commits |

etcd refuses two puts of a key in one request, but not in two branches of which only one runs. With 2,000 hollow VMs,
a store in memory and a busy machine, half were open in 0.27, 0.35 and 0.33 s without the chain, and in 0.32, 0.36 and
0.23 s with it. All were open in 0.46, 1.06 and 1.00 s, against 0.62, 0.54 and 0.44 s. That is too little for a change
to how every write is batched.

## Wrong guesses

- That the claims' syncs shared a journal with etcd's. This machine's ext4 has no journal, and 0.1.0 already flushed
  35,000 times.
- That starting `baton-disk` again and again, the shared handover or the new counters cost much. Agents and VMs take
  what they took before.
- That the planner's new indexes slowed the opening. Without a memory limit, 2,000 hollow attempts opened in 0.56 and
  0.74 s, against 0.87 and 0.61 s for 0.1.0.

The runner called the run with 743 errors in its controllers' logs "ok". Only the time showed the bug.
