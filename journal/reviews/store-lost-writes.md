# The fixes to the store's joiners, logs and checks

It is of ff6a276, on real processes, on a machine that other work kept at a load of 60 to 90. "The old programs" are those of 14ffe45.

## What broke

Each script passed with `--control`.

| Script | What happens | Showed | Old programs |
| --- | --- | --- | --- |
| `bad-last-entry-is-lost-beside-a-full-disk` | A write is on two logs of three. After a power cut one has a bad bit in it, and the other's disk is too full to run etcd, or has a damaged database. The first counts as only garbled, and founds the store. **The confirmed write is lost** | 3 of 3 | Wait |
| `lost-disk-write-spreads-to-every-member` | The leader's disk loses one page's write, and a minute later a follower restarts. The leader's disk founds the store again, against the one other that still counts. **The VM is lost** | 4 of 5 | The same |
| `lost-disk-write-leaves-a-backup-short` | The same fault in the newest page. A backup exits with 0, and **lacks confirmed writes** | 2 of 2 | The same |
| `later-erasure-hides-a-bad-one-from-a-backup` | A bad erasure names a VM that was deleted later. The backup has the other deleted VM's record again | 2 of 2 | Not run |
| `founder-that-stops-loses-its-witness` | An uncompared copy is killed as it founds the store, beside a lost disk. The store then waits for `--accept-data-loss` | 2 of 2 | Serve |

The first and the last came with the fixes. The second bears out both leads of the review before: a stale page passes the check, and a joiner's
sound old copy does not count once its new one is damaged.

## What held

| What was run | Result |
| --- | --- |
| Three runs of 140 s under load, with 39 faults: kills, power cuts, rolling and overlapping restarts, pauses, defragmentation and compaction. Values of up to 900 kB, with and without checksums, and databases of up to 190 MB. One had five members, which changed between the old and the new programs as they restarted | After 61,000 confirmed transactions every key was right at every member, and guests had their last writes after a reboot. No member was called damaged, and all served within 15 s of each fault's end |
| 115 backups during those runs | None failed. They were not restored |
| A backup of a store that is over its quota | It succeeded |
| A bad bit in the leader's database, and a follower's restart, under load; 8 rounds | All served again within 10 s of the leader's noticing |
| One etcd of five paused, and three others restarted in turn | The first joined in 25 s, the paused etcd was stopped, and the others joined in under a second |
| The same with its supervisor paused too | Each joined in 31 s |

Five more runs under load do not count. In four the Python client crashed or hung. In one it saw no member serve after a power cut, and no logs were kept.
With the client's retries turned off, and its calls waiting for a connection, the same seeds passed.

The check of a journal's length was read against every writer of a journal, and no sound journal was found that fails it. The fixes to an accepted loss's
newer copy, its padding and the mark `garbled` were only read.

## The tests that were changed

| Test | Change | Verdict |
| --- | --- | --- |
| `MemberRules.AnUncomparedCopyFoundsOnlyIf…` | A field has a new name | As strict: the same cases and answers |
| `later-erasure-hides-a-bad-copy` | Only its description | As strict. It fails on the old programs, and passes on the new |
| `rig/bad_erasure.py`, `damage_test.cc`, `replay_test.cc`, the rest of `member_rules_test.cc`, `CMakeLists.txt` | Additions only | As strict |
| `open.txt` | Four of the store's scripts are no longer expected to fail | Stricter. Three were run on both programs, and fail only on the old; `three-joiners-keep-the-store-down` was not run |

No test has a garbled log beside a disk that is there but cannot found the store, which is the first bug above.

## Leads

- While another member's supervisor is paused, `baton-store` takes 20 s to exit on SIGTERM, and holds its lock. One that is started 10 s after the signal gives up. The old programs take as long.
- Only read: old copies bear out a joiner by its erasures alone, so they would not show a put that a stale page has lost.
- Only read: a log that ends in plain garbage, beside a disk that cannot found, could lose a write in the old programs too.
- Only read: after an upgrade the file `erasures` vouches for no checksum until the first check.
