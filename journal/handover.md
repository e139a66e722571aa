# The grant goes straight from host to host

## The problem

Somebody must decide, once, which host runs the VM. [The design](../docs/design.md) has the source send a grant and the
destination record the result afterwards. The obvious rival records the handover in etcd *during* the pause. It has
one arbiter and no state of doubt, and a cut between the two hosts cannot touch it. We built both.

The rival is `--commit-in-store` in commit `128f90b`, and was removed in `aa0e005`. Having given up, the source swaps the
record's owner. The destination runs when it sees that, or when the source, having seen it, sends a grant.

## Measurements

80 small VMs, 8 hosts at 400 Mbit/s, 3 controllers, 3 etcd members, 20 migrations a second for 20 s: about 400
migrations a run. Seeds 11, 12 and 13, the two in turn, on a shared 32-core machine. The link faults are
`workloads/shapes/cut-handovers.toml`; the other two rows replace its `faults`. Pauses are in ms, and include those
that a fault hit, which is the tenant's outage.

| Faults | Handover | Median | p99 | Longest | Unexcused pauses over 300 ms |
| --- | --- | --- | --- | --- | --- |
| None | direct | 3.1, 3.6, 3.4 | 17, 18, 17 | 19, 23, 20 | 0 |
| | in the store | 7.2, 7.4, 8.5 | 24, 21, 25 | 33, 24, 53 | 0 |
| etcd's leader killed every 5 s, a controller frozen every 10 s | direct | 5.9, 5.6, 5.0 | 23, 25, 19 | 27, 35, 27 | 0 |
| | in the store | 11, 11, 11 | 977, 1,029, 520 | 2,603, 1,919, 1,995 | 11, 17, 11 |
| The two hosts cut apart at the handover, every 2.5 s | direct | 3.9, 3.2, 3.5 | 180, 173, 186 | 210, 213, 212 | 0 |
| | in the store | 7.4, 7.7, 7.9 | 23, 24, 22 | 31, 26, 29 | 0 |

## Why the direct grant

Each wins under the fault that it avoids, but the two losses are not alike. A cut between two hosts costs *that* VM
about 200 ms: the source asks after half the budget, the destination refuses, and the VM resumes where it was. A lost
etcd leader costs *every* VM in the fleet that is then in its handover, for seconds, and promise 5 does not excuse it.
The source cannot resume on a timeout either, since its write may yet land. With no fault at all, the store doubles
the median pause.

## What we had not foreseen

The rival broke promise 4 in every run. Once the record's owner has changed, a controller reports the migration
complete, which can be before the destination has run anything. Mending that takes a second write, from the
destination, so the rival would not even have saved one.

## Two choices inside the direct grant

- **Hosts are level-triggered.** An agent keeps no log and no to-do list. What it does next is a function of the newest
  record that it has seen and of what the VM's process says (`src/migration/ownership/custody_rules.cc`). A restarted agent has
  no recovery path of its own to get wrong, and an old or empty disk cannot mislead it, since it reads nothing there.
- **A broken link ends the attempt, not the migration.** Resuming a stream would need every device's unacknowledged
  bytes kept, and rules for a reconnection that races a grant. A new attempt costs the bytes sent so far, and needs no
  rule that a crash does not need already. We did not build the other side of this one; on a very large VM it would pay.

One mistake was caught on paper. A restarted source with no process was first allowed to `CLOSE` a record that it saw
as still unarmed. Its view can be old, and the lost process may have armed and given up since. It now always asks, and
the store turns a question about an unarmed attempt into its end.
