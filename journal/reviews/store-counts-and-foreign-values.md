# The store's counts of keys, its checks of frames, and values with no checksum

It is of 1c0a208, on real processes, and reviews the fixes from ae4e04c to 3e089e5. "The old programs" are those of 0e7fac4.

## What broke

| Script | What happens | Showed |
| --- | --- | --- |
| `foreign-value-stops-the-store` | Somebody with a client's certificate puts a note that is not ASCII under a key of their own, and erases it. Within 15 s all three members call their databases damaged and stop. **The store stays down**, even with `--accept-data-loss`, and cannot be backed up. It is new with the fix of `joiner-copies-a-wiped-checksum` | 2 of 2; with `etcdctl check perf`, 1 of 1. Not with `--control`, nor on ae4e04c |
| `refused-put-is-replayed-after-a-power-cut` | During a quota alarm a key is erased and a put refused. The alarm is cleared, and the power fails before any other write. Every joiner's copy is then called damaged, and **the store starts over again and again**. The founder's etcd seems to replay the put with no alarm. It was shown with plain clients; controllers write soon after an alarm, so the moment is short | 3 of 3, and on ae4e04c too. Not with `--control` |

A store of three with 6.4 million keys, the size in docs/sizing.md, is slow to rejoin. A member that was killed served again after **10 minutes**. After a power cut
the first write was confirmed after 70 s, and for the 100 s that were watched writes then took about a second, and up to 3.9 s. The likely cause is the joiner's
comparison of keys, in which etcd walks the rest of its index for each of 640 pages. That is older than these fixes. Each was run once, and not on earlier programs.

## What held

| What was run | Result |
| --- | --- |
| Eight runs of 170 to 200 s, with 215 faults: kills, power cuts (also during a join or a founding), paused supervisors and etcds, emptied disks and 9 accepted losses. Clients sent conditional puts and erasures of ranges, and the history was compacted every few seconds. Two runs were at their quota, two had 100,000 keys, and one had one member | No disk or log was called damaged, and the store served within 12 s each time. 276,000 transactions, and 594 backups, none of them called damaged |
| Two upgrades from the old programs, a member at a time with a power cut after each, and the members back and forward again. The store had up to 21 kinds of key, and a cordon whose reason was not ASCII. Three backups were restored each time: of the old programs, of the new on the old store, and of the new | Nothing was called damaged. The store had no rack's uplink and no fence; their values are a message and a word |
| A stock etcd whose other tenants had zeros, random bytes and UTF-8: a restart, a migration, a backup and a restore | All worked |
| 6.4 million keys: a backup, a kill and a power cut | Nothing was called damaged. The backup took 29 s, and held a guest's writes up for 0.9 s. A whole count takes 1.5 to 1.9 s. Each etcd used about half a core while one guest wrote |
| A bad bit in the padding or the type of a late frame in a log's earlier segment, in eight ways | No write was lost. In five the founder's etcd exited, and the store served within 6 s. One was harmless. In two, beside a lost disk, the store waited |
| The scripts of the four fixes, and `short-copy-founds-the-store --lagging` | All pass |

Two runs had an alarm that was the script's own. In one, a put that had timed out at a paused etcd seems to have taken effect later, which the checker took for a lost
write. It now compares revisions, and that seed passes. In the other, a backup read the local cluster's file while the script was rewriting it.

## The tests that were changed

- **`damage_test.cc`** wipes with text in place of zeros. That is right, and as strict. Zeros now fail at once, so they would no longer reach the two checks that these tests
  are for, and one test's claim that such a value passes had become false. A new test covers zeros.
- **`rig/bad_erasure.py`** also accepts that the store waits because the copy was refuted. That is right: both scripts allowed a wait, and only the message is new. Their verdicts
  are as strict, and `--control` must still serve. But both now ended by refutation, so neither shows any longer that a copy with no witness waits. Unit tests cover that rule.
- **The six scripts whose ballast changed** are as strict. It has the same size, give or take four bytes, and is random where it was. They were not wrong before: they broke because
  the store now refuses values that it took, which is the find above.

## Leads

These were only read.

- A member's first count is in one piece, and must end within 20 s. If it does not, the member never learns its slices, and holds up its writes again and again. That takes about 60 million keys, or a starved machine.
- At 6.4 million keys, a count was once 20 s old while its member helped with a comparison. With the time that a count takes, a compaction could overtake it with nothing paused.
- `summarize_log` looks for damage only in a log's last segment, so a disk with a bad frame in an earlier one is not reported. It founds, and its etcd exits.
