# The store's logs and short copies, serial numbers, and the runbook again

It is of ae4e04c, on real processes. "The old programs" are those of 0e7fac4.

## What broke

Each script passed with `--control`. The last two are routes that the fixes of 3968dee do not cover.

| Script | What happens | Showed |
| --- | --- | --- |
| `bad-padding-cuts-the-founders-log` | A write is on all three logs when the power fails. One has a bad bit in the byte that gives a frame's padding, which `baton-store` ignores and etcd does not. That disk founds the store, etcd cuts its log, and the others delete their copies. **The guest's confirmed write is lost.** If the store was idle, it stays down beside two disks that were sound | 3 of 3; idle, 2 of 2 |
| `short-copy-founds-the-store` | The leader's disk loses its newest page, and a joiner is sent that database. The others lose power before it has compared. Stopped disks are compared only up to the earlier revision, so the short copy founds the store. **Confirmed writes are lost**, even if no disk is | 5 of 5; with no disk lost, 2 of 2 |
| `bad-type-hides-the-last-entry` | A write is on two logs. One disk is lost, and on the other a bad bit turns the entry's record into one of Raft's state. The log passes for whole. **The confirmed write is lost** | 3 of 3 |

A revocation that the old programs took with `00` before its serial number cannot be lifted, since a lift is checked as a new revocation is.
It matches no certificate, but stays in the list and counts towards the 1,000. That showed in 3 upgrades of 3, and has no script.

## What held

| What was run | Result |
| --- | --- |
| The scripts of the two fixes | Both pass |
| 31 bits in the header and envelope of a frame, one at a time: in each of a log's last three frames with three disks, and in the last two with one disk lost and one lagging | Only the padding and the type lost a write. With a bad length the store waited, or started from another disk |
| Two runs of 140 s with 71 faults: kills, overlapping restarts, power cuts, emptied disks, pauses, defragmentation and changes to `revoked`. 12 backups were taken, and not restored | No member was called damaged. After 56,000 confirmed writes and a power cut, every guest had its last |
| `baton revoke` with ten or eleven spellings of each of four serial numbers: plain, with the top bit set, with a zero digit in front, and a byte short | What `openssl` prints shut the certificate out. Every other spelling was refused with status 2 |
| Serial numbers in the store's file `revoked`, also in small letters with `00` in front | The members restarted in turn, and a stolen client's certificate could take no backup |

Five more runs of those faults had a load of plain puts and erasures. They count for little, since most of their clients crashed or never reconnected.
In those too no member was called damaged, and the keys of the clients that lasted were right. Three others were cut short by the script's own crash.

## The runbook

Six runs took procedures in a random order, on three members, two controllers and four hosts. Three began with an upgrade from the old programs.
In many procedures a controller was killed or paused. Guests wrote throughout, and a checker asked that none went back on a confirmed write, that none ran
twice, and that all wrote again after each procedure. There were about 37,000 confirmed writes, and none was lost.

These were followed, and held:

- A handover in doubt, a dead host, and an agent that is refused for its `--run-dir`.
- Retiring a host, and using it again. Renaming one that has VMs, and back.
- A stolen certificate of a host, a member and a client of the store. Replacing both authorities.
- Backing up and restoring, with a VM that had moved, been created or died, and a revocation since. A backup of the old programs. `--earlier-journal`.
- "Hosts are awaited", step 3, with three hosts of four gone. An empty store with no backup.
- Replacing a member. Taking one out, and putting it back. `--accept-data-loss` with two disks lost. Two damaged databases.
- Upgrading as in install.md. Taking the members and the agents back to the old programs and forward again, with a power cut on each.

One run ended early, because `vm recover` was refused with "may have changed since you looked" just as a controller restarted. An etag names the timeline, which
a starting controller replaces, so that is as designed.

Not followed: the row `device` of a stuck drain, the other rows of a refused agent, `unproven_rollback`, `vm end`, a host that was taken over, moving a host to
another cluster, and a full store. Nor were systemd, the package or a stock etcd tried.

## Leads

All but the first were only read.

- A record of an unknown type passes for sound. Its member then founds, and its etcd exits, until it stands back. Its shortened log still vouches.
- A joiner is asked for the others' revision only if it has applied all that they have committed. Reads go through Raft, so while a full store takes reads and no writes, a short copy may pass.
- A sector of zeros in a log's last 0.1 s passes for torn, not garbled, even if whole frames follow. Beside a lost disk that could lose a write.
- After an interrupted restore the controllers' advice names `baton cluster create`, which is then refused with the same advice.
