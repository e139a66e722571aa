# What independent tests of 0.4.0 and its fixes left untried

Three tests of 7f6ed569 found 20 bugs, and two tests of the fixes found nine more, all in or beside the new code. Each has its file in `journal/bugs`. These are their other leads.

## What held

Eight recorded runs on new seeds had about 56,000 calls, 109,000 requests of guests, 1,020 migrations and 374 faults. No write was lost, and no VM ran twice. Two pauses took 102 and 104 ms of 100, on a loaded machine.
The record judged some part of about 150 promises, and none about zones, upgrades, VFIO, networks, consoles or packages. It was of 7f6ed569: the fixes have had no load with a checker.

Tokens under lag, workers that are not root, Redfish, replacing both authorities under load, and compression with resumed transfers all held.

## Seen once

- Ctrl+] in a console waits the whole `--timeout` while no controller answers. SIGTERM leaves the terminal in raw mode.
- `migration show` briefly gives a completed migration the bytes of its source's last report, and does not say so.
- A rollout that ends `incomplete` raises no alert.
- A rename just after a move briefly logs `claim_refused`, and suggests fencing a live host.

## From reading

- Large writes or discards in flight should overrun a pause as reads do.
- State that compresses well should mislead the choice to leave a destination. A migration that has lost two attempts to other faults never leaves one.
- Replayed console history has cursor queries, whose answers a terminal would type into the guest.
- `/metrics` would go on saying "healthy" if a controller's core thread hung. Only the planner checks power devices.
- A restore whose last answer is lost says to run the command again, and the repeat is refused.
- `storage check` does not compare inode numbers, on which moves and guests' marks depend. It also passes a mount that caches sizes.
- A pending change does not update a token file. A worker's report can be pending, and it renews no lease meanwhile.
- Calling off a restart is confirmed when it is stored, and not when its host has heard.
- A spec that is taken from a claim is not checked for its MAC addresses or for room.
- A guest that is stopped under an agent of 0.4.0 keeps an open mark, so a faithful move of the storage may need `storage accept`.
- An import tells its files apart through the request's `host_group`, and should have a field of its own.

## Not tried

Network cuts during an upgrade, IPMI, the web page in a browser, NFS, etcd 3.5 without TLS, pending orders across a zone's cells, the new doubts of power fencing on real processes, and a swap disk after a failed flush.
