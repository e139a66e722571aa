# What the independent tests of 0.2.0 and its fixes left untried

Each find of theirs has a test, and a file in [bugs/](../bugs/). These leads have neither.

## The record of clients' requests

13 runs on c933c25d (seeds 9201 to 9213), judged by 68 rules, lost no confirmed write and ran no VM twice. Two had a rollout while hosts died and were fenced, and controllers,
the store and the storage failed; only two real guests moved live in those. Four promises broke: two by a drain's counts, since fixed, and two by
[a destination's failed mount](../bugs/destinations-failed-mount-keeps-a-vm-down.md). The record cannot judge most of the 239, among them those on adoption, renames, rollbacks, revocations and metrics.
The recorder is `tools/recorder` of commit f8053286, and is not part of the project's checks.

## Seen once

- A link that was reset as the source's process was killed gave a false `protocol_error`. It did not recur in 150 moves with such a reset and kill, and reading the code found no cause.
- Growing a store from one member to three left it down, asking for `--accept-data-loss`. The manual has no procedure for that.
- 5 of 43 faulted handovers rebooted a guest whose source was unharmed. Each killed the destination 3 to 6 ms after the grant, which fits [the time between its claim and its run](../claiming-before-running.md). None was traced.
- A guest that wrote after its mount had died was paused eight times.
- Restoring one backup a second time logs `store_rolled_back`. After two renames in a row, the middle name keeps a phantom copy, and cannot be removed.
- After a `chmod` of its kernel, the move of a guest of 0.2.0 costs one or two undone pauses.
- A host's power was cut, and it was not fenced in the 5 s for which it was off.
- A rollout's dry run leaves out a removed host that it was given by name.
- `DataDisk.ALostProcessDoesNotPassForAnEmptyDisk` fails about 4% of its repeats in one process under load, on 0ce8a3db too. It has not failed under CTest.
- `RealGuest.MovesBackAndForth…` failed once under load, and then passed 431 times.

## Suspected

- Hosts send a VM's `trouble` and `started_from` only once, so a controller that was paused can miss them.
- A late write of a journal's mark may replace a higher one.
- A guest that powers off during its host's rename, or was created again and stopped since a backup, may boot. So may a recovered, stopped one on an agent of 0.2.0 that joins later.
- A controller of 0.2.0 may take the end of a worker's work for a renewal, and leave the host held.
- A destination that loses its link keeps its real-time priority for a while. An outage of the controllers past half the deadline may end a legacy migration after one try.
- An upgrade of the package restarts all of a machine's programs at once.
- Some scripts, such as `deleted-vm-blocks-a-drain`, assume that they act within a device's load of a few seconds.

## Not tried

Packages under a real systemd, NFS, VLANs, KVM, and a stock distribution as a guest.
