# The promises, checked under load on b231a76

Every node was a process of its own. Each seed was new and ran once, on 32 cores at a load of 53 to 101. Of 15 runs, 1 failed.

| Check | Runs | Totals | Failed |
| --- | --- | --- | --- |
| `check-promises` | 5: seeds 830000 to 830004 | 225 faults, 7 restores and rollbacks, 21,519 API calls, 22,752 confirmed writes | None |
| The audit | 10: seeds 831000 to 831009 | 941 faults, 2,787 moves, 98,420 API calls, 300,905 calls to guests | **831009** |

The odd seeds of `check-promises` ran with `--faults 4`. The audit's seeds went round its shapes, in this order: the ordinary one,
`--restores`, `--contested`, `--capped`, `--lopsided`, `--tenants` and `--peak 200`. `--peak 2000` was not run, nor `--tenants` together
with another shape. These runs do not try the known issues, nor the promises that have no rule under load in
[the checks' page](../../tools/promise_check/README.md).

## The run that failed

**831009 (`--contested`, on b231a76): the check's mistake. `every_vm_resumes` does not ask whether there is room.** The VM `picky-1`
was still down 11.2 s after its dead host was fenced, and the rule allows 10 s. Four hosts have its device model. Two were fenced, one had
all six slots taken, and the last was empty but cordoned by an operator's drain. Deletions freed two slots meanwhile, and each went within
0.3 s to another VM of the dead host. Baton listed `picky-1` as "waiting for room on another host, since b-0 is fenced", and ran it 0.15 s
after the operator asked to lift the cordon. P13 promises a resumption only when there is room, and P39 forbids a cordoned host. P23, read alone,
makes no such exception. The rule is unchanged, so other seeds can fail it in this way. The seed was not run again.

That dead host was listed as up for 25 s before the fence. A controller was killed, and then the whole store lost its power, each just before
the wait of about 6 s would have ended. It was called unreachable 6.4 s after the store served again.
