# The operator's tools, damaged disks and the threat table

It is of 14ffe45, on real processes, on a machine that other work kept at a load of up to 140. "The old programs" are those of 0e7fac4.
In most runs guests wrote throughout, and a checker asked that none went back on a confirmed write, that none ran twice, and that all answered in the end.

## What broke

Each script was run at least twice, and passed with `--control`. The first five take one fault on one of the store's three disks.

| Script | What happens |
| --- | --- |
| `bad-flag-hides-a-confirmed-write` | One bit hides the last entry of a journal. After a reboot **the guest reads the value from before its last confirmed write** |
| `zeroed-sector-passes-for-an-old-value` | A value that loses its whole checksum passes for one that never had any. A rolling restart spreads it to every member, or a backup copies it. **The VM is lost** |
| `backup-copies-a-bad-erasure` | A backup exits with 0, and **lacks a VM** that nobody deleted |
| `bad-bucket-name-keeps-the-store-down` | After a power cut the store waits for `--accept-data-loss`, which then loses nothing |
| `bad-page-length-keeps-a-member-out` | A member that restarts cannot open what the leader sends it |
| `bad-position-keeps-a-pair-down` | One bit in a host's `.store-position` keeps the VMs of a cluster of one or two hosts down, with a false `unproven_rollback` |
| `interrupted-up-leaves-a-process` | After Ctrl-C in `baton up`, `baton down` leaves a program running |
| `revoked-host-keeps-a-name-taken` | A host's false list blocks a name although its certificate is revoked, unless that was done by name |

## The procedures

| Procedure | What was run | Result |
| --- | --- | --- |
| A handover in doubt | 20 runs, and 9 with old agents. One host or both lost power at the grant. Then a controller, the store or an agent was killed, a controller frozen, a cancel given or a backup restored; then a fence, or a return | Held |
| A wrong clock | 36 rounds of steps, from 1970 to 300 days ahead, on controllers, hosts and the store's supervisor, among drains, revocations, restarts and restores. Once, each controller in turn was past every expiry | Held, with the audit trail in order |
| A VM cannot start | 12 cases with `baton-vm` or `baton-device` missing: repaired, migrated or fenced, with a kill or a restore meanwhile | Held |
| `--earlier-journal` | 70 commands, half with old agents, beside kills, freezes, fences and migrations | Held. Each gave the right journal, or was refused and changed nothing |
| A slow drain; caps | 7 runs, with a cap on a drain, a rack or a host, through a restart or a restore | Held: 15.5 of 16 Mbit/s by the kernel's count, the right bottleneck, and the end within a second of lifting it |
| A host's damaged disk | 56 files cut, emptied, zeroed or with a bit flipped: checkpoints, positions, ids and locks. Three hosts | Held. A changed `.cluster-id` keeps the agent out, and it says so |
| A member's damaged disk | 51 such faults in any of its files, with a restart or a power cut | Held. A damaged `cluster-id` keeps the member out, and it says so |
| The same, aimed at the database's structure | 28 bits | **BROKEN**, as above |
| "The store does not start", for damaged databases | 17 runs: two of three, all three, one and a lost disk, a store of one | Held |
| Backup, restore, fence, remove, adopt, recover | 24 rounds, and 6 with old agents, most commands with a kill or a freeze in its middle. Some restores were killed and repeated | Held |
| A backup's moment | 55 backups, taken as the first member was frozen, thawed, killed or joining, or the power was cut. Each was restored with every VM dead | Held: none lacked a write from before it began |
| A damaged backup | 150 files cut, zeroed or with a bit flipped | All refused |
| Upgrading from the old programs | 9 runs as in install.md, with fences, drains, reboots, power cuts, rollbacks and restores of old backups between the steps | Held, and so did a revocation and a lift |
| `baton down --keep` and `up` | 16 times during a drain, some with a frozen program or an interrupted `down` | Held |

One more run with old agents failed because the script did not start a host. It had probably taken a reused pid for that agent. With that check mended the same seed passed.

## The threat table

All of this was written anew, and uses none of the attacks in `tests/security`. Each was run once.

| Someone | What was tried | Result |
| --- | --- | --- |
| has no certificate, an expired one, or one that they made | At the API, a host's port and the web page: none, expired, not yet valid, self-signed, with two roles, and signed by a viewer, a host, a member or the store's authority | Held. A good one, made in the same way, got in |
| changes something as a viewer, or calls the API as a host | All 24 changes as a viewer, and all 37 calls as a host and as a controller | Held |
| poses as another host, or as a controller | A Hello as host-0, to a controller and to a host, and gossip, with five certificates, among them a viewer named host-0 and a host named HOST-0. A false controller with a host's or a viewer's certificate | Held. Neither an agent nor the command line sent the false controller a byte |
| sends state, a grant or an abort for another's attempt | Eleven kinds of frame, with the right attempt's number, to both ends throughout a migration | Held: it completed at its first attempt |
| claims another's VM or appends to its journal | Every kind of change, with the right epoch and attempt; an append at every length | Held. No journal was shown |
| invents a rollback, or lists another's VM as its own | Five altered positions and one that the host signed. A false copy with the right id and lineage, while the real host rebooted and the VM moved | Held. But see `revoked-host-keeps-a-name-taken` |
| reaches etcd with any certificate of the cluster, or Raft with a client's | All three ports of a member, with no certificate, three of the cluster, a client's, and one with the members' name that a client signed | Held |
| opens the web page without a pass, or alters one | No pass, odd paths, a host's and a controller's pass, and one bit flipped in each of a pass's 663 bytes | Held. 27 flips were accepted, none in the statement; by their places they are in the unsigned wrapping |
| is slow, oversized, or holds many connections | 1,400 stalled handshakes on three ports; messages over each limit | Held. A migration and the web page went on, and all were closed within 13 s |
| keeps a connection open with an expired or revoked certificate | A watch, a host's stream, a link and a pass; revoked by file, revoked by name, and expired | Held: all ended within 1.1 s |
| tries to fill the store or a controller | 400 large appends, a list of 19,000 VMs, and 500 watches | Held. The records grew by 31 kB, and 64 watches stayed |
| has another account on a host | With umask 0 and the cluster's folder opened up, `nobody` looked for files, sockets and a VM's memory | Held for keys, databases, run directories and memory. `baton-store` and `baton certs` leave the modes of their own folders to the umask |

Besides, a host that was taken over sent a controller 16,000 random messages and 15 bad addresses. One end of 174 migrations altered or added 841 frames.
Each of 14 kinds of frame was sent in a flood, from a source or from a destination. No program died. In the floods an agent grew by 3 MiB at most, and no guest's write waited over 0.2 s.

## Leads

- Only read: a write that a disk has lost can leave an older version of the database's newest page, which passes the check. A backup would copy it.
- Only read: the keys of the upper pages of a tree with three levels are not checked.
- A joiner whose new copy is damaged counts as damaged, although it has kept a sound one. So any damage that a founder's check misses, and a joiner's finds, may stop the store.
- Only read: `baton revoke` takes a serial number with a leading `00`, which then matches no certificate.
- Not tried: systemd and the package, a stock etcd, and a wrong clock in etcd itself.
