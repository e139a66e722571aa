# The promises, checked under load on 9a8e6e6

Every node was a process of its own. Each seed was new and ran once, on 32 cores at a load of 17 to 95. Of 35 runs, two failed.
None showed a lost write, or a VM that ran twice.

| Check | Runs | Totals | Failed |
| --- | --- | --- | --- |
| `check-promises` | 20: seeds 741000 to 741009, and 741100 to 741109 | 899 faults, 42 restores and rollbacks, 89,234 API calls, 97,397 confirmed writes | **741100** |
| The audit | 15: seeds 742000 to 742014 | 1,363 faults, 4,082 moves, 147,195 API calls, 438,887 calls to guests | **742009** |

The audit's seeds went twice round its shapes, in this order: the ordinary one, `--restores`, `--contested`, `--capped`, `--lopsided`,
`--tenants` and `--peak 200`. The last was an ordinary one. `--peak 2000` was not run, nor `--tenants` together with another shape.

## The runs that failed

**741100: P13, P19 and P37. A link that comes and goes hides a dead host.** The way from the controllers to the store's leader was
cut and healed every few seconds, while the other two members stayed in reach. A host lost its power. For all 60 s of the wait it was
listed as up, the operator's true fence was not taken, and its three VMs stayed down, listed as running. A controller calls a host
unreachable only after about 6 s with no gap in the store's answers. It goes back to the leader whenever that answers, so each cut is
such a gap. This is Baton's bug, in code that is older than the latest fixes. `flapping-store-link-hides-a-dead-host.py` showed it in
two runs of two, and not in one in which the link stayed cut.

**742009 (`--contested`): P50. A deleted VM's name was freed while a process of it was left.** A destination was paused, so the VM
moved to another host, and was then deleted. The paused host still had the arriving process, which had never run, and which it ended
4 ms after it woke. Since [an earlier fix](../bugs/deleted-vm-blocks-a-drain.md), a deletion does not wait for the destination of a failed
attempt. That is deliberate, and api.md agrees with it, but P50 says that no copy is left. The check was right by that promise.
`deleted-vm-leaves-an-arriving-copy.py` showed it in two runs of two, and not in one with nothing frozen. The process refuses writes.
