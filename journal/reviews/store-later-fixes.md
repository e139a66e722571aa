# An independent review of the later fixes of the store's members

The reviewer wrote none of these fixes. "Read" means that the attack was followed through the code, and not run. A name with hyphens
is a script that shows the bug.

| Fix | What was tried | Result |
| --- | --- | --- |
| A slightly wrong index | The last write is older than the log, and is asked for again | A new bug: all three pass for damaged, and the store stays down. `repeated-write-passes-for-damage` |
| | A store of one member | Broken: it notices, starts, and skips the write. `store-of-one-skips-a-write` |
| | False alarms: 181 rounds of killing one, two or all members under real controllers, with snapshots, compactions, and in half of them a guest's writes | None |
| | False alarms: 15 rounds of kills in a store that keeps reaching its quota, with erasures and compactions | None |
| | Read: an index that is too low, or before the log; conditional writes; a store that is full, or compacted to its last revision; a wrong revision of compaction | Held |
| An erasure older than the log | The erasure is the store's last write | Broken: `last-erasure-goes-bad` |
| | Read: a database that a leader sent, and that etcd ignored, is compared with a later file `erasures` | One member could pass for damaged until etcd's next snapshot. Not run |
| An abandoned store | The members that seemed lost come back without losing their quorum | Broken: `abandoned-store-outranks-one-that-never-stopped` |
| | The disk that the loss was accepted on had announced a founding that never took place | Broken: `unfinished-founding-lets-an-abandoned-store-win` |
| | Read: an abandoned disk whose join is interrupted; an abandoned branch that is the lower; a corrupt `founding-term` or `replaced-terms`; a store that was cut down to one and grows again | Held |
| | Read: a member misses an accepted loss, and another then comes up on an old disk of a later founding | Writes are lost, as the limits in store.md say. Not run |
| A revoked member that is dialled | The project's tests, on the programs from before and after | Four fail before, and pass after |
| | Read: a chain that leaves out the revoked certificate; a list that cannot be parsed; answers that arrive on a connection that was dropped | Held |

## Tests that were changed

`test_every_connection.py` is stricter. The two tests of those who dial the store keep every case, and add a revoked certificate. The
test of the port for clients only calls a function in place of the same command. Two tests are new.

`PowerLossTest.NoConfirmedWriteIsLost` has the same rounds, load, cuts and checks. Where it waited until all members serve, it now waits
until all have a copy. That lets the power fail earlier, which asks more of the store. It also lets a round remove `live` from a joiner
that has only its kept copy, and such a round would lose nothing. In six traced runs that never happened: all twelve removals found a
`live`. `PowerLossWhileJoiningTest` is new, and always removes the copy of a member that serves. So the two together are at least as
strict as the one was. Both pass.
