# Reads that skip the store

## The problem

Every read waited for a transaction. So its p99 was that of the store: 88 ms in a cell of 10,000 hosts, 2.7 s in [a whole zone](a-whole-zone.md), and the length of any election.
A read index would still wait out an election, and this etcd's can be stale.

A controller already knows how fresh its mirror is. Its beats are transactions, and once the mirror has reached the revision of one, it holds all that was confirmed when that was sent.

## Choices

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| Where the age and the token go | Headers and a trailer | Fields | Changes return resources, which have no place for a token. A controller of 0.3.0 ignores either, and so is strict |
| What a token names | Generation, timeline and revision | Generation and revision, as in the prototype | A rollback begins a generation only once a host has shown it. Until then revisions come round again, and an old mirror would pass a new token |
| A token that the store has lost | `OUT_OF_RANGE` | A strict answer | That would silently lack the caller's write |
| A malformed one | `INVALID_ARGUMENT`, and every part has its full width | A strict answer | A token that was cut short would pass for an earlier one |
| Which answers carry one | Those that found the mirror fresh enough | All | A refusal from a controller that is behind would take its caller's token back |
| Hosts | Recent, unless the answer would call one safe to reboot, or ready in a rollout | Always strict | The web page lists cordoned hosts. "Not safe" permits nothing |
| Etags in a recent answer | Kept | Left out | A change may already arrive any time after its etag was read, and is checked against a fresh mirror |
| The oldest answer | 4 s | Whatever is asked | A controller that is out of touch for longer gives up its watches too. It also bounds how late a revocation is noticed |
| The command line's token | A file, replaced only if it is as it was before the call | Printing it; or keeping the higher of two | Scripts would have to carry it; and tokens of two histories have no order. After commands that overlap, the next read is strict |

## Numbers

Both kinds in one run of `cell.toml` with `faults.0.racks=25`, 15 clients each, on a machine at a load of 55 to 90. Trust the ratios; the targets of 20 and 50 ms are for an idle one.

| ms | Strict: p50, p99 | Recent: p50, p99 | Slowest in the store's election: strict, recent |
| --- | --- | --- | --- |
| Hosts fenced one by one | 25, 268 | 6, 100 | 743, 65 |
| In one call | 20, 453 | 4, 106 | 910, 31 |

What is left of a recent read is the wait for the controller's one thread, and for a core.
