# Figures of 0.3.0 and earlier

[The results](../docs/results.md) hold only figures of code since 0.3.0 (76e21036). These were taken before that. Targets are in brackets.
"Recorded in" names the commit that wrote a figure down, where the one that was measured is not known.

## Real networks

These cases have not been measured since 319d4b82, which paced small windows only after a loss, and gave way to crowded tenants for only 4 s. Both have been undone.
Each is one run on seed 8421, and kept every promise. The share of hosts emptied was not recorded, and the last two ran on a starved machine.

| Case | Drain over floor | Pause p99, ms | Attempts lost | Also |
| --- | --- | --- | --- | --- |
| `busy-links` | 1.02 (1.2) | 70 (130) | 2 | Tenants kept 0.56 of their rate |
| `real-network` | 1.07 (1.08) | 43 (30) | 0 | |
| `rtt-20`: the same at a round trip of 20 ms | 1.12 (1.15) | 69 (100) | 0 | |

Not measured: `flaky-links`, a stock kernel, the random networks, and plain TCP. On 8-core
machines, plain TCP has taken 1.06 on `short-queues` and 1.07 on `few-spares`.

## Against virsh

`virsh` cannot move the devices, so `scripts/bench real-guests-no-devices` leaves them out. That was last run at d3eee9c7, before memory was compressed, on seeds 7301 to 7303, with 12 to 215 s stolen
during each seed. Each figure is the worst of the three. No connection broke.

| | Drain over floor | Pause p99, ms | Blackout p50, ms | Blackout p99, ms |
| --- | --- | --- | --- | --- |
| Baton at d3eee9c7 | 1.16 | 74 | 129 | 206 |
| `virsh migrate --live`, tuned for its shortest drain | 1.37 | 407 | 254 | 537 |
| The same, one guest at a time from each host; one run | 1.96 | 71 | 209 | 269 |

The journal has [each of those runs](against-virsh.md), and [the alternatives](qemu-process.md).

## Fast hosts

Recorded in 8ea60777: seeds 9201 to 9203, on an idle virtual machine of 32 AMD EPYC cores, with OpenSSL 3.6 and memory that had been touched before.

    sudo scripts/bench fast-hosts

| Case | Figure | Three runs | Roofline |
| --- | --- | --- | --- |
| `big-memory`: one VM of 8 GiB | Gbit/s | 75, 71, 71 | 80 |
| | CPU seconds a GiB | 2.86, 2.98, 2.87 | 2.4 |
| `big-devices`: 8 GiB, mostly in 16 devices | Gbit/s | 53, 57, 57 (70) | |
| `idle-pause`: one VM at a time, on an idle link | Median pause, ms | 5.7, 6.2, 6.3 (3.5) | |

The next table sets a simulated VM beside a real guest under QEMU, so it compares only the two data paths.

| `one-vm`: 2 GiB on loopback, in turn | Seconds | And to start the destination | CPU seconds a GiB | Pause, ms |
| --- | --- | --- | --- | --- |
| Baton, a simulated VM | 0.28, 0.29, 0.28 | Included | 2.9, 2.9, 3.0 | 2.0, 1.7, 1.8 |
| QEMU 10.0.2, with 16 channels; no other number was tried | 0.57, 0.52, 0.52 | 0.46, 1.17, 0.30 | 5.9, 5.9, 5.4 | 12, 15, 14 |

[The journal](fast-hosts.md) says what each change gained.

## OpenSSL

Recorded in cb408346: **one run each, on a busy** Xeon (Emerald Rapids). On the EPYC, which lacks AVX-512, [a current
OpenSSL](../docs/tuning.md#a-current-openssl) made no difference.

| | OpenSSL 3.0 | 3.6.5 |
| --- | --- | --- |
| `openssl speed -evp aes-128-gcm -bytes 16384`, GB/s on one core | 2.7 | 8.4 |
| A drain of 4.5 GiB, CPU seconds a GiB for both ends. Its command was not recorded | 3.4 | 2.7 |

## Rollouts

`rollout.toml` maintains 40 crowded hosts, four at a time, while controllers and the store's leader are killed. These are seeds 4511 to 4513 on 1a6c892e, in turn, on a quiet machine
with 32 cores. Every run kept every promise.

    sudo scripts/workload workloads/rollout.toml --seed 4511 --out out     # --set actions.0.waves=true for the script

| | Over floor (1.3) | Moves a VM (1.15) | Pause p99, ms |
| --- | --- | --- | --- |
| `baton rollout` | 1.260, 1.225, 1.238 | 1.10, 1.10, 1.09 | 20, 19, 23 |
| A script that drains in waves | 1.257, 1.269, 1.307 | 1.25, 1.26, 1.25 | 16, 15, 14 |

`rollout-fleet.toml`, of 40,000 hollow hosts, has not been run to its end. In [its first 90 seconds](rollouts.md#the-first-90-seconds-at-40000-hosts), with no faults and on a busy machine,
it did 29 hosts a second (66), and a controller took 2.3 GiB (4).

## Power fencing

Recorded in 9dd05a03: **one run each, on a busy machine** of 32 cores, at a load of 40 to 260. The power devices are simulated, and Baton waits 15 s before it uses
them, not the default minute. Times count from the fault.

    sudo scripts/workload workloads/FILE --out out      # with --set for the counts of hosts

| File | Result |
| --- | --- |
| `dead-hosts.toml`, seed 4901, from before a cut needed a reading under 3 s old | VMs ran again after 15.9 s at the median, and 18.7 s at worst (20). One host was cut (1) |
| `storms/power-lost.toml`, with 1,000 of 5,000 hollow hosts lost, and a rollout of 1,000 others | 5,000 VMs ran again after 18.1 s at the median, and 18.8 s at worst. None was cut. The rollout took 1.14 times its floor |
| The same with 40,000 hosts (45 s) | No result. At a load of 500 the fleet had not started within five minutes |
| `storms/half-cut-off.toml`, with 2,000 hollow hosts, and with 12 real ones | In five minutes no cut, fence or restart (none). Every silent host was held as `partition` |

Hollow hosts have a shell script for a fence agent, so this leaves out [what `fence_ipmilan` costs](../docs/fencing.md#devices).

## A restore

Commit 5165fc0, on an idle machine of 32 cores. `workloads/fleet-restore.toml` backs a fleet of 40,000 hollow hosts up, loses the store while 400 hosts go away, and
restores it. These are the worst of three runs, with four controllers and no standby streams.

| | Seconds |
| --- | --- |
| `baton cluster backup` | 13 |
| `baton cluster restore` | 44 |
| From then until a new VM runs | 11 |
| Until every VM of a live host is listed as running | 37 |

    scripts/workload workloads/fleet-restore.toml --out out

## The rate of migrations

Commit 2d6719e, with tiny VMs on 10,000 hosts: **one run** of each setting, on an idle machine of 32 cores. The planner completed 1,110 migrations a
second with 150 at once, and 1,450 with 400. With more, they only took longer.

    scripts/workload workloads/shapes/control-rate.toml --out out

## The store

Recorded in 70dbe52c, so from before values had checksums. `build/bin/store_bench`, with three members and TLS on one **shared machine**. Times are
the range of five trials.

| | Nearly empty | 300,000 keys of 300 bytes |
| --- | --- | --- |
| Writes stop when the leader is killed or frozen | 0.5 to 1.2 s | 0.5 to 0.9 s |
| Writes stop when all are killed and started again | 1.2 to 1.6 s | 3.2 to 3.9 s |
| A controller's first listing | | 2.4 s |

One client commits 4,800 transactions a second at 2 ms each, 17,000 at 6 ms, and 27,000 at most.
