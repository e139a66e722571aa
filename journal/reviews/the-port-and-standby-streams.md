# Review of the kernel's transport, standby streams and policies

By a developer who wrote none of them, on real processes and one busy machine of 32 cores. Each seed was new and ran once.
The load is the one-minute average at a run's start and end.

## Under faults

| Code | Run | Seed | Load | Result |
| --- | --- | --- | --- | --- |
| The transport (04b50a89) | `check-promises` | 1081401 | 58, 63 | Held. No case of P14 or P59 |
| | The audit | 1081402 | 58, 59 | Held: 72 faults, 146 moves, some of which made room |
| | `faults.toml` at 2 ms | 1081403 | 58, 58 | Held: 48 faults, 573 moves |
| | `stalls`, `ack-race`, `legacy` | 1081404 to 6 | 58, 62 | Held |
| Standby streams (2dcb1930) | `check-promises` | 1081411 | 52, 116 | Held |
| | `--restores` | 1081412 | 52, 130 | Held: 84 faults, only 16 moves |
| | `--contested` | 1081413 | 52, 124 | Held: 108 faults, 246 moves |
| | `storms/controllers-restart` | 1081414 | 52, 110 | Held. The slowest call took 2.8 s, and the last host 16 s |
| | `storms/split` | 1081415 | 52, 105 | No verdict: a bug of the runner, below |
| All together (359cf664) | `check-promises` | 1081421 | 70, 170 | Held |
| | `stalls`, `ack-race`, `legacy` | 1081422 to 4 | 70, 70 | Held |
| | The audit | 1081425 | 170, 273 | Held: 61 faults, 61 moves |
| | `faults.toml` at 2 ms | 1081426 | 170, 257 | **Broke promise 4**, below. The controllers also logged that they could not reach the store, over 10 s after its last heal |
| With the fix (045753b8) | `faults.toml` at 2 ms | 1081431 | 72, 90 | Held: 48 faults, 556 moves |
| | `storms/split` | 1081432 | 72, 83 | Held. The API's p99 was 214 ms |
| | `storms/many-drains` | 1081441 | 66, 74 | Held, in 36 s, with 1,076 attempts lost and no sound host called unreachable. Before the control plane's changes it took 114 s, and 2,680 were |
| | `storms/agents-restart` | 1081442 | 66, 79 | Held |

Not run: the audit's `--peak`, `--lopsided`, `--capped` and `--tenants`; `storms/quarter-drain` and `storms/control-plane-faults`; real
guests; and anything but these last four rows after the fix.

## A recovery that was called a migration

In a drain, a destination lost power 0.2 s after it had run the VM. The source dropped its stale copy, and asked to recover.
Since 475be342 a cordoned host is refused that if the VM can start elsewhere. The migration then started the VM on a third host,
from its journal, and was reported completed. No confirmed write was lost, and the VM never ran twice.

Killing the VM's process during a migration off a cordoned host shows it every time. Now a VM that has a migration recovers
where it is, as the table of faults had always said. A migration that is begun for a VM that is already down can still complete
by starting it.

## Tenants with one flow

`tests/workloads/capped.toml` with `vms.0.count=12 network.tenant_flows=1 controllers=1 actions.0.at_s=3`, on 359cf664 at a load
of 75 to 95, left Cubic tenants 0.33, 0.29, 0.36 and 0.41 of their goodput. On a stock kernel it left BBR tenants 0.49 and 0.26.
Five of those six runs do not count. The drains last only about 5 s, and an idle machine was not tried.

## A rollout from the runbook

On 9b11df1b, 40 hosts in 5 racks held 93 VMs, with `--max-hosts 4 --max-per-rack 1 --reserve 5%`. There were two groups, a pause
budget, three VMs with 40 s of notice and one with a window. The maintenance stopped and started the host's agent. `/proc` was read
ten times a second, and a client wrote to the guests throughout. The command was killed at the 20th host and repeated, and then a
controller was killed.

| | Found |
| --- | --- |
| Hosts maintained; a VM's process on one meanwhile | 40; none |
| Most at once; in a rack | 4; 1 |
| Two of a group on a host, or in a rack where that counts | Never |
| The VMs with notice left after; the one with a window | 40.3 to 43.4 s; 5 s after it opened |
| Migrations; failed; writes lost | 105; 0; 0 |

In a first try nobody brought back the four hosts whose maintenance was killed. The rollout rightly waited, but said that it
waited for workers, for which the runbook's remedy is to repeat the command. 056f8faa addresses that, and was not tried.

## The runner's own bug

It stopped reading a hollow process's answers once its last order was sent. With thousands of orders the process then stopped
reading orders, so a cut was never mended. `tests/hollow` now has that case.
