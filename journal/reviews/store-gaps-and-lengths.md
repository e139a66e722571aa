# The fixes for lost disk writes, bad erasures, founders and garbled logs

It is of 9a8e6e6, on real processes, beside a full test run. "The old programs" are those of 14ffe45.

## What broke

Each script passed with `--control`. Neither bug came with the fixes: each is a route that a fix does not cover.

| Script | What happens | Showed | Old programs |
| --- | --- | --- | --- |
| `bad-length-is-lost-beside-a-full-disk` | A write is on two logs of three. After a power cut one has a bad bit in that entry's length, and passes for torn, not garbled. The other's disk is too full, has a damaged database, or is lost. **The confirmed write is lost** | 5 of 5 | The same |
| `lost-newest-page-is-copied-by-a-joiner` | The leader's disk loses the write of its newest page while no controller runs, so no gap follows. A follower restarts, is sent that database, and compares keys only at its own, earlier revision. After a rolling restart **the confirmed write is on no disk**, and after a reboot the VM is missing | 3 of 3 | The same |

## What held

| What was run | Result |
| --- | --- |
| Two runs of 140 s under load, with 22 faults: kills, power cuts, rolling and overlapping restarts, pauses and defragmentation. The load had range deletions, overlapping deletions, empty and nested transactions, and in one run leases. One run had three members, which changed between the old and the new programs, and a database of 240 MB. The other had five | After 51,000 confirmed transactions every key that they wrote was right at every member, and guests had their last writes after a reboot. No member was called damaged, and all served within 15 s of each fault's end |
| 69 backups during those runs | None failed. They were not restored |
| Two accepted losses, one from an old disk, each with its founder killed as it started, and a rolling restart after each. A restore into an empty store, and a power cut after it | Every backup succeeded, and no member was called damaged |
| A lost write in an older page of the leader's, and a follower's restart at once; 4 runs | All served again, and the guest had its write |
| A lost write in the newest page while a controller runs; 4 runs, two of them with a rolling restart | Nothing was lost. A controller writes about three times a second, so a gap follows at once |
| The same in a store of one; 2 runs | etcd died of the missing record, and the member said that it was damaged and waited |
| An uncompared founder beside a lost disk, with seven power cuts from 0 to 1 s after its etcd started | The store served without an operator, and had the right keys |
| A garbled log beside a full disk, which was then given room | The store waited, and then served with the write |

The fix for a later erasure was only read, and no way round it was found.

## Leads

- A lost write of a page that a compaction has just rewritten would leave no gap that a check looks for. In 210 compactions no page was written over an older version of itself that lacked a key, so it was not shown.
- Not run: a gap that is compacted before any check, in a very large database, or in a store of one, which makes no check while it serves. A backup would then exit with 0.
