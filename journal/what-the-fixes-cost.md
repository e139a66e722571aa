# What the bug fixes cost

Each file in [bugs/](bugs/) has its own cost. These are the ones that an operator or a client will notice. The figures in
[the results](../docs/results.md) are from before them.

**Baton waits, or refuses, where it used to guess**

- A controller answers no read while it cannot reach the store.
- After a controller starts or the store has been away, a fenced host's VMs wait for a majority of the voters. So two hosts of
  three that are lost together need an operator.
- After a restore, one host that is away and not fenced holds up every recovery, every new name, the VMs of fenced hosts, and the
  deletion of a VM that has not been found. Drains come back paused.
  It also holds up the VMs of a host that returns from a fence or with an empty disk. A VM that two hosts list is not started again.
- A migration's first pause waits for a majority of the voters to sync, and so does a start on another host, or a new VM's first.
  While most are away, no VM moves, and a new one needs `--name-is-new`.
- While no VM moves, each voter syncs a file every 10 s, as a test of its disk.
- A voter that the others cannot replace is removed only after a fence. There are fewer voters while most hosts are cordoned.
- An agent in a container with a time namespace of its own needs a fence to take over from one outside.
- An agent whose sandbox hides `/proc/locks` can need a fence after a restore, or after it has lost its disk.
- A fence waits until its host is unreachable.
- While most hosts are away, every change waits for up to 8 s after a controller starts.
- On a link with a round trip of over 200 ms, a change can take one more read. If the link is slower one way, the change can be refused for
  another that was made just before it.
- A command that is given while no controller runs is refused if the same thing was changed just before, on another machine.
- A store whose newest disk is missing waits for it, or for `--accept-data-loss`. So does one with a single copy of three left,
  even if the third member had yet to get its first ([why](bugs/power-loss-test-left-one-copy-of-three.md)).
- A disk whose log has gone bad counts as a lost one, so a store of three that loses another waits for `--accept-data-loss`.
  So does one whose log ends in garbage, in a store of one, beside a lost disk, or beside a longer log that cannot be used. So can a store that loses its power and its
  leader's disk while a member joins, if the third disk lacks a write that the joiner was sent. A store whose members are all joiners, with
  no old copies to go by, is down for 20 s or more.
- In a store of five, a member that applies nothing for 4 s while another fails to join is stopped, and copies the database again.
- A backup fails if every member's database lacks a revision since the last compaction.
- A backup reads back the keys that were erased in the last minute. While values from before checksums remain, each check of a member
  reads up to 16 of them from the others.
- Each member of the store has its etcd count its keys every 10 s, and so does each backup. That takes 0.2 s for 300,000 keys, in which that member applies no
  write. So in a large store all counts but a member's first, and a backup's, go in slices of a few milliseconds.
- A value under one of Baton's keys that has no checksum, and is neither ASCII text nor a protobuf message, counts as damage. Baton never wrote one. If somebody
  puts one there by hand, every member stops, and a backup must be restored.
- A guest that needs more than 600 ms of throttling no longer moves, unless `--max-guest-loss` allows it.
- A VM is not paused once less of its deadline is left than its devices take to stop. It fails at the deadline, as it would have.
- A pause that needs over half its budget, or whose round trip is over a tenth of it, has both hosts' links to itself until its
  grant. Drains on such paths are slower, by a round trip or two for each VM. A long run of such pauses rests for two fifths of the time, if another source is
  sending to the same host.
- A drain waits for a deleted VM to end, and cannot empty a host of a VM that no host can start.
- After a restore, a refused agent of a host that the backup has as removed holds up recoveries and new names.
- A checkpoint on a very slow disk is given up, and the VM replays its journal.
- The data disk is used through `baton-disk`: two more processes for each agent, and one for each checkpoint. An agent does not start without
  that program. While a write that an earlier agent left behind still hangs, the host does not vote.
- After a restore, a host that the store does not know is questioned before it attaches. A host with more unrecorded VMs than its list
  holds keeps recoveries and new names waiting, until those that are listed have been dealt with.
- In a store that was ever restored, new names and recoveries wait for up to 8 s after a controller has read the store, which takes about 10 s in the largest
  fleet, and longer if it is without the store.
  A host that joins is served where it calls and then sent home, which can cost a second handshake.
- A command that was given before a restore is refused after it. So is one given before a controller has run on the restored store, unless the restore was made on that controller's machine.
- A deletion keeps its VM's name until the destination of a failed attempt is clean or fenced.
- A drain gives up on room that is on a host which has been away for 30 minutes.
- To change one's mind between two paused copies, the first one's host must be back, fenced or revoked. Beside another copy, an adoption that a
  controller's start has interrupted must still be repeated.
- After a restore, a host that the backup has as fenced must report, or be fenced again, before its VM's deletion ends or its old drain exits with 0.
- A member's restart for a revocation becomes a rejoin if it might replay a refused put. The store then waits for any other member that is down.
- A destination that really is gone is noticed after 3 s, not 1 s.

**The API and the command line**

- `host fence` needs `--run`. Every change must quote an etag, so a client of the API reads one first. Run numbers jump.
- With `--controllers`, `cluster backup` and `cluster restore` need `--store`, and `web` needs `--at`.
- A command that creates, deletes or recovers only some of its VMs exits with 1. Numbers are decimal, and a label's key may be given once.
- A migration can end as `OUTCOME_LOST`, and a repeated call can find that its record has expired.
- `Drain.least_seconds_left` is gone, and the time left is "not known" more often.
- A local cluster's directory works only where it was created, unless every path in `cluster.json` is changed.
- An empty name, key or directory is refused. `baton drain` exits with 1 if one of its hosts was removed with no fence.
- An operator's adoption of a copy ends the VM's etags. A drain's start is refused if a drain of one of its hosts was halted since the look.
- `vm end`, `vm adopt` and `vm recover --all` look back to their start, as `vm delete` does, and so can be refused on a slow link.
- A `vm create --on PREFIX` that is repeated across the upgrade to this version is refused as another request.
- A store of one member stays down if its database is damaged.
- To remove most of the voters together, or the last of them, takes a fence.
- `--max-guest-loss` and `vm create --name-is-new` are new. Each lifts one of the refusals above.

**Formats**

- Values in the store end in a checksum of 12 bytes, which earlier controllers cannot read. Upgrade all controllers together.
- A host's position files begin with a checksum, which earlier agents ignore.
- A signed position ends in a seal of 32 bytes, and earlier controllers do not believe it. The store and its backups hold the secret.
- Members of the store keep a term on disk, and those that an accepted loss has replaced. That guards the store only once all are upgraded.
- The serial number of a revoked member of the store must be listed on the controllers' machines too.
- A revoked member is removed from Raft, so the store has one member less until it has a new certificate. Writes then stop for about a second while another restarts its etcd for the revocation.
- A store of which half the members are revoked stops until they have new certificates.
- Records, and messages between hosts, have new fields that earlier versions ignore. Peers with the one-time acknowledgment still work.

**Speed**

- Progress is written to the store, up to four times a second while anything moves.
- A host that is sending wakes up to 100 more times a second.
- Each new path takes a few more round trips to reach its rate.
- A member of the store reads its whole database and log when it starts, and the database for up to 2% of the time afterwards.
  After the heaviest load, that adds about 2 s to its start.
- A member that joins lists every key, on its own etcd and on another member's, before it serves. So does one that has
  been sent a snapshot, or has defragmented its database.
- A pause with little time to spare idles its hosts' links. A drain of 40 VMs with slow devices took 2.5 s, against 0.5 s.
  It also waits for the other sources' bytes to arrive before it begins. On a path that has lost a pause, every pause does both.
- A turn to pause that was waited for longer than a tick begins one wake-up of the arriving process later.
- A listing that loses its connection during a page of over 1 s starts again with pages of half the size.
- Restarted agents that hold VMs call again about every 2 s, so a whole fleet that restarts at once costs more handshakes. That was not measured.
  They cannot attach while every call takes longer than that.
- A full etcd can grow up to 12 MB past its quota.

**Measured**

Three runs each, in turn, of 0e7fac4 and of ffc1344, which lacks the last few fixes. The first two pairs of drains were short of
processors. The fleet's run was shortened, so its figures do not compare with the published ones.

| | 0e7fac4 | ffc1344 |
| --- | --- | --- |
| `drain-2000.toml` at 2 ms: drain over floor | 2.38, 1.64, 1.42 | 1.72, 1.52, 1.43 |
| Pause p99, ms | 198, 155, 146 | 178, 141, 144 |
| Longest pause, ms. Over 300 breaks a promise | 736, 249, 188 | 316, 302, 221 |
| `fleet.toml`: takeover, s | 12.9, 12.8, 12.3 | 13.2, 12.1, 10.3 |
| API p99, ms | 164, 176, 159 | 303, 240, 153 |

Later, the same drain on a184051. All six runs kept every promise.

| | 0e7fac4 | a184051 |
| --- | --- | --- |
| Drain over floor | 1.69, 1.50, 1.48 | 1.75, 1.82, 1.86 |
| Pause p99, ms | 164, 155, 142 | 135, 152, 143 |
| Longest pause, ms | 250, 245, 231 | 228, 239, 264 |
| CPU, s a GiB | 39, 34, 34 | 41, 41, 42 |

And all of `fleet.toml`, on 4346ea4. All six runs kept every promise, and completed all 6,886 migrations. Which of the fixes raised the
API's p99 has not been traced.

| | 0e7fac4 | 4346ea4 |
| --- | --- | --- |
| Drain over floor | 1.004, 1.006, 1.005 | 1.023, 1.030, 1.027 |
| Takeover, s | 12.2, 9.8, 10.1 | 12.8, 13.4, 14.5 |
| API p50, ms | 10, 10, 9 | 13, 13, 15 |
| API p99, ms | 107, 94, 91 | **1,060, 1,081, 1,067** |
| A controller's cores, mean | 1.34, 1.23, 1.29 | 1.47, 1.48, 1.62 |

Last, `drain-2000.toml` at 2 ms again, on a4cd03a, in turn with 0e7fac4. All six runs kept every promise.

| | 0e7fac4 | a4cd03a |
| --- | --- | --- |
| Drain over floor | 1.55, 1.45, 1.34 | 1.55, 1.49, 1.39 |
| Pause p99, ms | 160, 147, 138 | 133, 130, 133 |
| Longest pause, ms | 244, 250, 229 | 204, 184, 180 |
| API p50, ms | 38, 29, 32 | 58, 128, 33 |
| API p99, s | 4.0, 4.4, 3.1 | 9.2, 7.7, 2.6 |
| CPU, s a GiB | 36, 31, 29 | 36, 36, 31 |

In a store of three with 6.4 million keys, a member that was killed served again only after 10 minutes, in one run. The comparison of its
keys with another member's was quadratic, and has been [fixed](bugs/large-store-rejoins-slowly.md). After a power cut the first write took 70 s, and writes then took about a second each
([the review](reviews/store-counts-and-foreign-values.md)).

## The fixes since 0.2.0

`drain-2000.toml` at 2 ms, in turn, on a virtual machine whose cores were being taken away. All runs kept every promise. The warm-ups took 2.57 and 2.59 times the floor.

| | 0ce8a3db | 6ca789c9 |
| --- | --- | --- |
| Drain over floor | 1.42, 1.93, 1.78 | **1.94, 2.46, 2.41** |
| Pause p99, ms | 60, 94, 91 | 61, 81, 79 |
| Migration p50, s | 36, 53, 46 | 38, 47, 43 |
| The cores' wait for their host, s | 202, 463, 345 | 231, 561, 450 |

The last migrations took about 20 s longer, and a quieter machine bore that out. The fix for small tenants [took noise for tenants](bugs/noise-is-taken-for-tenants.md). 0526aea9 mended it.
Each pair below ran in turn, and every run kept every promise.

| | 0ce8a3db | 0ac9812a | 0ce8a3db | 0526aea9 |
| --- | --- | --- | --- | --- |
| Drain over floor | 1.28, 1.32, 1.92 | **1.82, 1.52, 2.03** | 1.40, 1.24, 1.33 | 1.30, 1.40, 1.26 |
| Pause p99, ms | 63, 94, 98 | 56, 55, 61 | 105, 57, 91 | 71, 75, 84 |
| Migration p99, s | 49, 50, 71 | 69, 57, 74 | 54, 47, 50 | 49, 53, 49 |
| The cores' wait for their host, s | 11, 12, 361 | 185, 137, 284 | 3, 12, 12 | 27, 62, 2 |

With the later fixes of throttles, turns and caps, the difference is within the spread of the runs. Every run kept every promise. The warm-ups took 1.36 and 1.26 times the floor.

| | 0ce8a3db | f743e6ba |
| --- | --- | --- |
| Drain over floor | 1.26, 1.27, 1.30 | 1.30, 1.21, 1.32 |
| Pause p99, ms | 55, 90, 56 | 70, 65, 94 |
| Longest pause, ms | 96, 248, 117 | 124, 226, 198 |
| The cores' wait for their host, s | 24, 17, 76 | 42, 1, 2 |
