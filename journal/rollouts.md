# Rollouts

## The problem

To maintain a fleet took a script that drained hosts in waves. On 40 hosts, such a script was killed once and stranded five hosts
with most of the spare room. VMs also landed on hosts that were drained next: 1,000 one-host drains took 6,197 migrations for 5,000 VMs.

## Decisions

The options that were not chosen were reasoned about, and not built.

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| What is stored | A record with the selector, and a small one for each host that was begun | One record that lists every host | At 100,000 hosts that is over a megabyte, written again at each step |
| Keeping the window | The write that begins hosts compares the newest-cordon key | A counter in the rollout's record | Every beginning makes a cordon, so that key already orders them, across planners and for late writes. A counter would make workers' calls conflict with the planner |
| Many one-host drains | Up to 32 in one write, four writes a second at most; a finished drain is erased with its cordon | A write for each host | A stream of cordons fails the placements that are under way, and several passes visit every drain on record |
| Preferring hosts that are done | "Awaits maintenance" is part of a host's offer, which splits placement's indexes | A cost for each host | The search compares only a few hosts, and would miss the first 20 that are done among 40,000 |
| Halting | Worked out from the steps | A state that the planner writes | No worker can take a host between the failure and the planner's next pass |
| Repeating the command | The operator names the rollout | Joining any unfinished one | A repeat just after the end would maintain the fleet twice |
| A worker's death | Leases, and a watchdog process that kills the command | Giving a host back to a worker of the same name | The killed worker's command could live on, and reboot a host that has VMs again |
| Renewals | No receipt | An ordinary change | A window of 400 would make a million receipts a day, and 400,000 are kept |
| A drain that leaves a VM behind | The host waits for `resume` | Trying again on a timer | Each try throttles the guest |

## Measured

| Fleet | Moves a VM |
| --- | --- |
| 8 real hosts, 83% of their slots full, the command killed half way | 1.125: the first host's five VMs twice, the others once |
| 20 drawn fleets of 48 puppet hosts, 85% or 90% full by devices, a window of 4 | 1.08 to 1.15, of which the first window accounts for about 0.08 |

CPU time of the controller's thread, in the fleet of `tests/control/bench.cc` with a window of 400. Each is one run on a busy machine.
No migration ends there, so this covers a rollout's beginning, and not its steady state.

| Longest turn | 40,000 hosts | 100,000 hosts |
| --- | --- | --- |
| Start, as first written | 931 ms | 2,400 ms |
| Start, with placement told of 500 hosts at a time | 67 ms | 187 ms |
| Dry run | 138 to 237 ms | 439 to 591 ms |
| While the window fills | 27 to 32 ms | 62 ms |
| `GetRollout` | 2 ms | 3 ms |

The wrong guess was that one pass over the fleet for each rollout could not matter. Every host changed its place in placement's indexes
in one turn, on every controller at once, and a controller takes a turn of a second to mean that it was stopped.

## What remains

- **Rollouts at scale are unmeasured**: time over the floor, moves a VM, the API's p99 and memory, on `rollout.toml` and
  `rollout-fleet.toml`, and the comparison with a script that drains in waves.
- Only one order of hosts is built: racks in turn, and names in turn within each. A second, such as the emptiest first, is to be compared.
- Nothing measures how evenly a fleet ends loaded.
- The simulator has no rollouts or dying workers. The runner has no `rollout` or `spread`, and checks no rollout's limits.
- Nobody else has yet tried it from the runbook on 40 hosts.
- A VM's own policy: `baton vm set`, its pause budget and allowed loss, groups that stay apart, priority, and audited overrides.
- The web page, metrics, an alert for a stuck rollout, and the time left. The shell does not complete rollouts' names.
- Plain drains that finish hosts one after another, wait for room, or take a time limit.
- Tenants' notice and weekly windows, and emergency drains that override them.
- A rollout's limits and settings cannot be changed once it has started, and its reserve is not kept by pool or device model.
