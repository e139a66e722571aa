# Rollouts

## The problem

To maintain a fleet took a script that drained hosts in waves. On 40 hosts, such a script was killed once and stranded five hosts
with most of the spare room. VMs also landed on hosts that were drained next: 1,000 one-host drains took 6,197 migrations for 5,000 VMs.

## Decisions

The options that were not chosen were reasoned about, and not built.

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| What is stored | A record with the selector, and a small one for each host that was begun | One record that lists every host | At 100,000 hosts that is over a megabyte, written again at each step |
| Keeping the window | The write that begins hosts compares and writes a key of its own | A counter in the rollout's record | It orders beginnings across planners and for late writes. A counter would make workers' calls conflict with the planner |
| Many one-host drains | Up to 24 in one write; a finished drain is erased with its cordon | A write for each host | A stream of cordons fails the placements that are under way, and several passes visit every drain on record |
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

## When a host is back

A quick command that broke the agent and exited with 0 freed its place at once, and the host was called unreachable only seconds later. So it could take down
host after host. Now a host that is reported done counts as out until its agent has shown that it ran after the report.

| Proof | Verdict |
| --- | --- |
| A heartbeat that arrives after the report | No: gossip holds one for up to 100 ms, which is longer than such a command takes |
| The echo of a new cordon's name | No: an agent echoes only one cordon, which may be an operator's, and the host would stay cordoned after its report |
| The agent syncs a position of the store that is no older than the report | Chosen. Voters already do that, so agents need no change, and the host's own controller writes the result |

A legacy peer of another make syncs nothing, and counts as back once it is attached.

In the first run of `rollout.toml`, nine attempts were lost to hosts that had been reported but whose new agents had not attached. Ranking such hosts with
those not yet begun was wrong: a test of a full fleet then moved a sixth VM twice, since that host's room was all that had let the next host begin. They now rank in
between, and three runs on hollow hosts lost no attempt.

A failure's report now also rewrites the rollout's record, which every beginning and every take compares. Before, either could race past a halt.

## Time over the floor

A host waited for the reconciler's pass, 250 ms apart, at each of its steps. Passes are now 10 ms apart. That change was not
timed by itself. All of these ran on a 32-core machine that others kept busy (a load of 40 to over 200), so the times are only rough; the counts of moves are not affected.

| Workload | Contender | Over floor | Moves a VM |
| --- | --- | --- | --- |
| `rollout.toml`, seed 1, before the later changes to the transport | Baton | 1.305 | 1.101 |
| The same after them, seed 501, in turn | Baton | 1.255 | 1.101 |
| | The script of waves | 1.361 | 1.248 |
| With hollow hosts, before them, seeds 501 to 503, side by side | Baton | 1.16, 1.23, 1.26 | 1.101 each |
| | The script of waves | 1.26, 1.27, 1.35 | 1.26, 1.24, 1.26 |
| `rollout-fleet.toml` cut to 1,200 hosts and a window of 120, with 2 controllers and no faults, on 4 cores | Baton | 1.21 | 1.100 |

1.1 moves is the least for a window of a tenth of the fleet, if all of the first window is begun at once. The script does better than expected, since a drain prefers empty
hosts, and those are the ones that it has just done. In the first real run a host lost about 0.15 s before its drain and 0.1 s after it. The rest is the copy, which took 3.5 s where
the link allows about 2.6: four sources send to the four or five hosts that are done and have room, and each places all of its VMs before the next such host is back.

With the order and the even ending below, three pairs on a quiet machine ([figures](older-figures.md#rollouts)) met the targets, but were level with the script once, and 3% and 5% faster. So most of the
earlier lead in time was the busy machine. That file's hosts are nearly alike, so a wave has no straggler, and the order has little to choose from. The pauses' p99 is 4 to 8 ms longer than the script's; that was not traced.

## The order of hosts

`RolloutPace` in the simulator runs whole rollouts with real agents and controllers on virtual links, so its times are exact. A fleet has 40 hosts in 4 racks, a window of 4 and
2 s of maintenance. `even` is 80% full by devices. `uneven` is 60% full, with the VMs crowded on some hosts. `whole` is 90% full, and a tenth of its VMs need all 8 devices of a host.
Figures are the mean of ten seeds, and the worst in brackets. Racks take turns in every order. All four are in 7e7ad202.

| Within a rack | `even`: over floor | moves a VM | `uneven`: over floor | moves a VM | `whole`: over floor | moves a VM |
| --- | --- | --- | --- | --- | --- | --- |
| By name, as before | 1.126 (1.174) | 1.093 | 1.134 (1.186) | 1.097 | One did not finish | 1.149 |
| The most memory first | 1.180 (1.222) | 1.117 | 1.182 (1.210) | 1.123 | Two did not finish | 1.138 |
| The fewest VMs first | 1.088 (1.134) | 1.047 | 1.065 (1.086) | 1.006 | 1.178 (1.215) | 1.127 |
| **The least memory first** | 1.082 (1.143) | 1.051 | 1.062 (1.117) | 1.007 | 1.147 (1.212) | 1.119 |

The largest first is the usual rule for a short tail, and was the worst. The first window's VMs move twice, and that outweighs the tail.

## Packing devices during a rollout

[The first comparison](packing-devices.md) sent no bytes, and so could only guess what best fit costs. This one is of the same fleets as above, by name, also in 7e7ad202.

| A moved VM takes | `even`: over floor | `uneven`: over floor | `whole`: moves a VM | Finished in `whole` |
| --- | --- | --- | --- | --- |
| The host whose free devices it fits best | 1.557 (1.629) | 1.503 (1.564) | 1.135 | 9 of 10 |
| **The least busy link, keeping room for VMs that wait** | 1.126 (1.174) | 1.134 (1.186) | 1.149 | 9 of 10 |

Best fit sends every source to one destination at a time.

## Rollouts that did not finish

A host is begun if a rehearsal finds all its VMs a place, but the VMs are then placed one by one, and can take each other's. The drain ended with `no_capacity`, and the host waited
for `resume` for ever, beside four empty hosts. The older test missed it, since its migrations take no time.

| Remedy | Verdict |
| --- | --- |
| Try again at once, or on a timer | No. If a rehearsal and a drain always disagree, drains are started for ever, and `--exec` never exits |
| Try again if other hosts were out | No. Two such hosts would keep each other going |
| **One more try for each host that is done** | That is when room comes back, and it bounds the tries |

A run of six hosts with a group of three then showed the refusal itself to be hasty. The VMs in the way had landed a moment before, and were not moved aside until their
sources had cleaned up. Now they may be, and a VM waits while their migrations are yet to be recorded as complete.

## Ending evenly

A host that is done early is a destination for longest, and placement went by links alone, so it filled up. The figure is the standard deviation of the share of devices in use,
without the four emptiest hosts, in ten seeds. A host that is done now ranks lower once it is over a threshold. The first three thresholds are in da4d742c, and the fourth in 4fd30d3f.

| Threshold | `even`, from 0.174 | over floor | `uneven`, from 0.365 | over floor |
| --- | --- | --- | --- | --- |
| None | 0.230 | 1.081 | 0.305 | 1.062 |
| The pool's load over its open hosts | 0.231 | 1.081 | 0.203 | 1.063 |
| That, less 8% of a host | 0.130 | 1.089 | 0.124 | 1.063 |
| That, less 16% | 0.086 | 1.102 | 0.080 | 1.071 |
| The mean of the open hosts | 0.222 | 1.082 | 0.154 | 1.063 |
| **The mean of all hosts, with cordoned ones as empty** | 0.093 | 1.091 | 0.082 | 1.063 |

The first guess was too high, since a moving VM counts on two hosts, and a host passes the threshold by up to a whole VM. With the chosen one, all ten `whole` fleets finish, in 1.141 (1.212) with 1.115 moves.

## A window of 1,000

The first run with such a window had 6,000 hollow hosts in three processes. Those were saturated by 330 senders each, so nearly every pause was undone. **A smaller fleet with the same window needs
as many hollow processes as the large one.** The planner's thread was saturated too, and its profile was still of use.

| Share of that thread | What grew with the window | Now |
| --- | --- | --- |
| 11% | `Drainer::plan` visited every drain, and each new one had all weights sent again | It visits those that changed. Among over 16, weights wait for the tick |
| 9% | Each beginning rehearsed every emptying host | Only those with a VM that has no destination yet, and it rests in proportion |
| 8% | A drain's last record walked every unfinished migration | It walks those of its hosts |
| Not in the profile | A take, and each summary, walked the ready, emptying and unreachable hosts, and four windows of reports | The mirror indexes leases by their end, and hosts that are not back; spare room follows each change |
| | Passes were 250 ms apart, waited for every write, and began 24 hosts: 96 a second | They are 10 ms apart and review the hosts that changed. Beginnings wait only for each other |

`Work.OfARolloutsHostDoesNotGrowWithTheWindow` counts 5,158 steps for a host in a window of 40, and 4,542 in one of 360. A host's later writes were not merged, since the store's client
already puts all that are waiting into one batch, and they are few beside those of its migrations.

The runner had limits of its own. Five workers took one host at a time, and each of six watches was sent every migration so far twice a minute.

## The first 90 seconds at 40,000 hosts

`rollout-fleet.toml` with no faults, once, on 32 cores that had no idle time (a load of about 110). It was stopped before the checker ran, so there is no verdict and no figure for the API.

| Hosts a second | Migrations a second | A host's copy | From its last VM to a worker | Attempts lost | A controller |
| --- | --- | --- | --- | --- | --- |
| About 29; 1.3 times the floor needs 66 | 100 to 190 | 16 s, of 6.7 | 0.9 s | About 3%, all but one to undone pauses | 2.3 GiB |

The planner's thread ran for 80 to 90% of the time, and those of the other five for 55 to 75%. Hosts were begun in time, but their migrations were not: 740 hosts were emptying with 200 migrations under way.
In such a backlog two costs grow with the window again, since nearly every emptying host has VMs to place, and every drain is held back.

| Share of the planner, in one profile of 5 s | What | Next |
| --- | --- | --- |
| 23% | `Drainer::plan`, of which starting migrations was a fifth | It has since been made to rest for each drain that it visits. That was not measured |
| 15% | The rehearsal before each 24 beginnings | Rehearse once for several writes, or keep the draft between searches |
| 15%, and 35% of the others | Applying the watch. Over half is `Placement::recount`, which leaves and enters its indexes even if nothing has changed | Return early. Controllers that do not plan could count a host only when they place a VM |
| 6% | The progress of 740 drains, for the board | Leave out a rollout's drains |

The web page was looked at in Chromium meanwhile. A rollout's view took 2 s to appear, from 180 kB of data, and its 1,000 racks fit a third of the screen. It said that the rollout waited for
a few late agents, which held nothing up; it now says so only if no host is emptying. On the fleet's view, a rollout's drains fill the list, and those that the planner has yet to reach
wrongly say that they wait for room.

## Drains with too little room

A drain took from its fullest host first, and so left every host partly full. It now rehearses its hosts together and singly. Only if more VMs are left over together than
singly do they compete, and only then do some wait. The simpler test, whether any VM is left over, would have held a host back for one VM that fits nowhere.

## The simulator

`baton-simulate --rollouts` ran 2,945 seeds with 165,369 migrations, and broke no rule. After the later changes to the transport and the store's watch, 1,002 more with 55,444 broke none. Only one
rollout in seven ends with every host done, since workers fail hosts and most fleets have a VM that cannot move. So the trial also fails if a host that is easy to empty is left out.

| Later runs | Migrations | Seeds that failed |
| --- | --- | --- |
| 95ba386a | 165,801 | 45001538 |
| 7e7ad202, the least memory first | 110,805 | None |
| With the retries and the even ending | 110,693 | None |
| The same, with hashed indexes and less gossip | 277,031 | 45710666 |

In none was a host ready with a VM on it, or a limit or a policy broken.

Seed 45001538 of 95ba386a found a host that had returned, and was still blocked as fenced, since the window was full. A blocked host is now looked at without waiting for its turn.
In seed 45710666, a request stayed unanswered after the rollout had finished and most voters had lost their disks. Baton then waits for an operator, but this trial's mends a lost quorum only while
the rollout is unfinished. The trial has not been changed; `trial.cc` shows what it lacks.

## What remains

- **`rollout-fleet.toml` has not been run to its end, and is likely to miss its target** until the costs above are cut.
- The simulator has not run a million migrations of rollouts on one commit. It takes about 8 ms of a processor for each.
- Hosts whose VMs fail to move are blocked, not failed, so a cause that stops every migration does not halt a rollout. It goes on to disturb each VM once.
- A voter of the store can be ready before another host has taken its vote, if it has no VMs. That costs time if most voters are in one window.
- A rollout's limits and settings cannot be changed once it has started, and its reserve is not kept by pool or device model.
- A drain of over 4,096 VMs does not empty whole hosts first.
