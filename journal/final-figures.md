# The final figures

What lies behind [the results](../docs/results.md): how the last runs were made, a test that failed, and the figures for which that page has no room.
Except for the zone of 100,000 hosts, each machine was a virtual one of 32 AMD EPYC cores. No run was repeated or left out.

## The main number

`drain-2000-2ms` was timed on two machines. The first was starved, and used up the time that was meant for other cases, so 0.3.0 was not built on the second.
The final code, 03d12d68, has therefore taken turns only with ab97478. bce6080e, which took turns with 0.3.0, lacks four small fixes of it.

On the second machine, both versions ran under the runner of 03d12d68, with two changes. It did not insist on `baton-disk`, and asked ab97478 for no etag, since that has no `GetCluster`.
Every run kept every promise.

| Seed | Version | Drain over floor | Pause p50, p99 and longest, ms | CPU, s a GiB | Attempts lost | API p99, ms | Stolen, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 73011 | 03d12d68 | 1.131 | 16, 34, 52 | 23.8 | 0 | 224 | 11 |
| | ab97478 | 1.612 | 21, 106, 233 | 38.0 | 346 | 519 | 3 |
| 73012 | 03d12d68 | 1.184 | 16, 32, 48 | 25.1 | 0 | 279 | 81 |
| | ab97478 | 1.774 | 21, 113, 209 | 40.6 | 187 | 422 | 36 |
| 73013 | 03d12d68 | 1.128 | 16, 31, 44 | 24.4 | 0 | 260 | 19 |
| | ab97478 | 1.498 | 21, 101, 195 | 35.2 | 159 | 443 | 3 |

ab97478 lost its attempts to links that did not answer in time. [where-the-time-goes.md](where-the-time-goes.md) says what stands between the release and its target.

### On a starved machine

`drain-2000-2ms` at bce6080e, 0.3.0 and ab97478 took turns on a virtual machine of 32 AMD EPYC cores whose own host was busy. The build took 13 minutes, and each run lost 200 to 350 s of its cores.
The unchanged runner refused ab97478, which has no `baton-disk`. So it ran under its own, which **has no delay**, and its figures are of an easier case. Time ran out before its third run.

| Seed | Version | Drain over floor | Pause p50, p99 and longest, ms | CPU, s a GiB | Attempts lost | API p99, ms | Stolen, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 73001 | bce6080e | 1.623 | 19, 54, 84 | 36.9 | 1 | 648 | 286 |
| | 0.3.0 | 2.166 | 20, 97, 155 | 49.7 | 110 | 780 | 351 |
| | ab97478, no delay | 1.572 | 22, 280, **644** | 41.3 | | | 260 |
| 73002 | bce6080e | 1.586 | 18, 54, 137 | 36.1 | 22 | 703 | 228 |
| | 0.3.0 | 2.068 | 18, 92, 155 | 47.6 | 183 | 648 | 327 |
| | ab97478, no delay | 1.784 | 21, 255, **438** | 44.9 | | | 200 |
| 73003 | bce6080e | 1.617 | 18, 51, 154 | 37.0 | 22 | 867 | 225 |
| | 0.3.0 | 1.989 | 18, 96, 238 | 47.6 | 111 | 714 | 267 |

Both runs of ab97478 broke the pause budget, and do not count. The others kept every promise. Nearly all the attempts that bce6080e lost were withdrawn because a host "receives slowly",
though no host had been made slow. Those of 0.3.0 were mostly links that could not be opened in time.

## Other drains

Earlier runs of this round, and those of 0.3.0:

- `slow-destination` at 773b8bbe took 1.77 times its floor on each of seeds 52001 to 52003, in turn with 0.3.0's 6.92, 6.90 and 6.90. Its rule then changed, and bce6080e takes the same.
- `stuck-vms` at 773b8bbe, on the same seeds, emptied every host in 23.7, 20.0 and 19.6 s. Those runs do not count: the agent did not record the restarted VMs' shutdowns,
  so the checker took them to be running twice. 504bc1bd records them.
- With 43 s stolen, an earlier commit took 1.17 times the floor on `drain-2000-2ms`, and with over 100 s a still earlier one took up to 1.28.
- `drain-2000-kills` at 691fd8a4, on seeds 67101 to 67103, took 1.13, 1.22 and 1.15, with a pause p99 of 39, 43 and 36 ms, and lost 63, 37 and 47 attempts. At most 9 s were stolen.
  The final run that took 2.34 had 851 s stolen in 128, which is a fifth of the machine.

| 0.3.0, in turn with the runs in the results | Drain over floor | Pause p99, ms | Attempts lost |
| --- | --- | --- | --- |
| `slow-devices` | 2.07, 2.14, 1.96 | 169, 167, 159 | 0 |
| `short-queues` | 1.08, 1.08, 1.08 | 148, 182, 158 | 0 |
| `few-spares` | 1.11, 1.15, 1.14 | 91, 100, 90 | 0 |

Why one run of `short-queues` lost 10 attempts, with no fault, is not known. Every attempt that `mixed-destinations-2ms` lost was withdrawn from a host with a thin link.
Its second run took 1.303, just over the target.

To save time, several cases ran their three seeds side by side, 2 s apart. That probably slowed them. The rollout now misses the target that it
[met before 0.3.0](older-figures.md#rollouts), alone on a quiet machine. The script of waves is slower too, so the cause may be the sharing, or the 50 s stolen; that was not tested.

## A fault test that failed

    sudo scripts/workload workloads/faults.toml --set network.rtt_ms=2 --seed 73025 --out out

At 03d12d68, nine of seeds 73021 to 73030 exited 0. They ran five at once, which used most of the cores, with at most 2 s stolen. All 48 faults struck in each.
Seed 73025 broke no promise, but failed two expectations, of `vm-45` and `vm-34`:

    failed with no_capacity (host a-3 was cordoned, and the deadline left no time to start again), but should have completed

The drain emptied every host all the same. The logs were not kept, and the seed was not run again.

The message comes from the rule of 70c6e518, which turns back a VM whose destination is cordoned. But the deadline is 120 s, the cordon comes at 30 s, and a VM has about 16 MiB.
Our guess, from reading only, is that the time for a retry was worked out from a link rate that a fault had just lowered.

**Fixed.** A unit test showed that a low measured rate does end a migration in this way, so only a cap now bounds that estimate. At e218d71b the same ten seeds exit 0, five at once. Runs of one seed differ, so that supports the guess and does not prove it.

## Real guests on a slow file server

These are runs of `real-guests.toml` on a model of a file server with a delay of 10 ms (`--set storage.delay_ms=10 storage.requests_s=500`), one run each. The guests' own writes ask for 480 requests a second.

| Requests a second; pause budget | Moved | Pause p50 and longest, ms |
| --- | --- | --- |
| 500; 300 ms, at an earlier commit on a busy machine (target) | **16 of 24** (all) | 204, 309 (100) |
| 500; 600 ms | 24 | 296, 428 |
| 1,000; 300 ms | 24 | 78, 150 |

## The control plane in full

### A cell of 10,000 hosts

Commit bc7b5f59, with [hollow hosts](../workloads/README.md#hollow-hosts) and 100,000 VMs, on 32 AMD EPYC cores. 500 hosts are drained while others are lost, and then a controller is paused and a store member killed.
This is **one run** of each case. Both kept every promise, emptied every drained host, and called no sound host unreachable.

    sudo scripts/bench cell cell-loses-1000 --only baton

| | `cell`, seed 52011: 1% of the hosts are lost | `cell-loses-1000`, seed 52012 |
| --- | --- | --- |
| Drain over floor | 1.13 | 1.19 (1.03) |
| Attempts lost | 10 | 145 |
| Recent reads: p99 and slowest, ms | 15 (20); 44 | 19; 49 |
| Strict reads: p99 and slowest, ms | 44 (50); 684 | 104; 878 |
| The slowest restart after its host's fence, s | 0.4 | 0.6 (6) |
| The same, from the fault | 13 | 25 |
| Stolen, s | 25 | 11 |

The runner fences the hosts one by one, which spreads the restarts out. `cell-loses-1000-at-once` fences them together, and has run only [on a busy machine](vms-that-are-down.md#in-a-cell).

`cell-on-one-core`, with all three controllers on one core, **fails**: the hosts took over three minutes to attach, and only about 3,000 VMs were created before the run gave up at 610 s. With three cores between them, the slowest read took 0.7 s and
the drain 1.23 times its floor. On 14 cores in all, `cell-loses-1000` took 1.28. These are one run each, of 62567c3c. [A dead destination costs its source 2 to 6 s](a-zone-in-cells.md#a-cell-that-loses-1000-hosts), of a floor of 39.

### A fleet of 40,000 hosts

These runs use [hollow hosts](../workloads/README.md#hollow-hosts) with 200,000 VMs, so they measure only the control plane. A simulated guest's writes go through
the store too, and no figure here includes them.

`workloads/fleet.toml` makes 500 API calls a second, and drains 800 hosts with 2,000 migrations at once. It needs about 24 idle cores.

#### As four cells

The fleet runs as one cluster with six controllers, or as [a zone](../docs/zones.md) of four cells with three each. A controller is paused, the store's leader is killed, a controller crashes, and then all restart. In a zone, every fault hits the first cell.
This is **one run** of each case on 32 AMD EPYC cores, and all kept every promise. The first two are of 5391a543 on seed 70301, and the last of ae4c5c94 on seed 7101.

    sudo scripts/bench fleet-as-one fleet-as-four fleet-with-a-dead-cell --only baton

| | One cluster | Four cells | Four cells, of which one is dead for 60 s instead |
| --- | --- | --- | --- |
| Drain over floor (1.02) | 1.030 | 1.007 | 1.20 |
| The struck cell; the others | | 1.04; 1.01 to 1.02 | 1.41; 1.01 |
| Attempts lost | 2 | 6 | 311 |
| The API is back after the restart, s (5) | **62**, but see below | 2.3 | 12, with its store |
| The last host is served again, s | 37 | 11 | |
| Where the faults hit: p99 of recent reads; of strict ones, ms | 58,400; 45,300 | 1,184; 1,093 | It was down |
| The same in the other cells | | 31; 49 | 39; 51 |
| The largest controller, GiB | 2.6 | 1.4 | 1.1 |
| Stolen, s | 265, nearly all during the start | 2 | 16 |

The 62 s, and the reads of that column, [were the runner's](a-zone-in-cells.md#the-62-s): its clients were swamped by their own retries. They now keep at most ten calls in flight each, and still time each from when it was due.
With that, one cluster's API was back in **14.7 s** and its last host in 54, and its drain took 1.049 times the floor. That is one run of 62567c3c on the same seed, on another machine.

### A zone of 100,000 hosts

`workloads/zone.toml` has ten cells of three controllers, with [hollow hosts](../workloads/README.md#hollow-hosts) and a million VMs. It drains 5,000 hosts with 5,000 migrations at once, and 1,000 others are lost meanwhile.
In the first cell a controller is paused, the store's leader is killed, a controller crashes, and then all three restart. In the last run there is no such fault, but that cell's store and controllers are dead for 60 s.

It ran [on several machines](../workloads/README.md#several-machines), with seed 70401: one of 4 AMD EPYC cores for each controller and its store member. They were virtual, with tunnelled networks and processors of differing speeds, and
**much of their time was stolen**. These are all the runs. None broke a promise, or called a sound host unreachable. **The second failed:** 32 migrations that should have completed did not, and two VMs stayed.

| | 62567c3c, 41 machines | 959f9be6, 59 machines | The same, with a dead cell |
| --- | --- | --- | --- |
| Drain over floor (1.03) | **1.11** | **1.37** | 1.13 |
| The struck cell | 1.15 | 1.39 | 1.15 |
| The other nine | Six 1.01 to 1.03; three 1.07 to 1.10 | Two 1.01 to 1.02; seven 1.05 to 1.46 | Six 1.01; **three 1.09 to 1.19** (within 5%) |
| Attempts lost | 311 | 1,338 | 226 |
| The struck cell: p99 of recent reads (100); of strict ones, ms | 70; 272 | 66; 738 | It was down |
| The worst of the others | 61; 192 | 40; 179 | **240; 275** (within 5%) |
| Its API is back after the restart, s (5) | 3.6 | 3.3 | 21, with its store |
| Its last host is served again, s | 18 | 14 | 34 |
| The slowest restart of a VM after its host's fence, s | 3.1 | 9.5 | |
| The largest controller, GiB | 1.5 | 1.6 | 1.2 |
| Stolen from the worst machine of hosts; from the clients', % | 13; 24 | 46; 5 | 24; 28 |

Most lost attempts had pauses undone, and [they follow the stolen time](a-zone-in-cells.md#where-the-drain-loses-time). So do the slow reads beside the dead cell. **That the other cells stay within 5% is therefore not shown.**

One cluster of 10,000 hosts with a million VMs answered again 19 s after all its controllers restarted. That is one run of 62567c3c on one machine, whose promises were not judged.
