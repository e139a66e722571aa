# Runs that sized the control plane, before standby streams

[The manual](../docs/tuning.md#sizing) has the rules of thumb. These are the earlier runs behind them, against the targets of their time.

Measured with [hollow hosts](../workloads/README.md#hollow-hosts): `workloads/fleet.toml`, and the same file scaled down. Four controllers,
three store members, all the hosts and 50 API clients (500 calls a second) shared one otherwise idle virtual machine of
32 cores. Each run pauses a controller, kills the store's leader and crashes a controller, and each kept every promise
that is checked for hollow VMs, with no migration failed. The full size ran twice, at `acd636d`. The two smaller fleets
ran once, side by side, at `2d6719e`.

| Hosts | 1,000 | 10,000 | 40,000 |
| --- | --- | --- | --- |
| VMs | 5,000 | 50,000 | 200,000 |
| Migrations: completed, and most at once | 151, 60 | 1,529, 566 | 6,886, 2,232 and 6,901, 2,233 |
| Busiest controller, cores: mean, worst 5 s | 0.21, 0.31 | 0.40, 0.95 | 1.1, 2.2 and 1.1, 2.1 |
| Largest controller, MiB (target 4,096) | 113 | 555 | 2,049 and 2,039 |
| Busiest store member, cores: mean, worst 5 s | 0.46, 0.79 | 0.56, 1.2 | 0.88, 1.5 and 0.86, 1.5 |
| Keys written to the store a second: mean, worst 5 s | 35, 113 | 210, 708 | 642, 2,562 and 702, 3,592 |
| Raft entries a second, mean | 306 | 322 | 350 and 383 |
| API, ms: median, p99 (target 100) | 5.0, 11 | 6.3, 17 | 9.6, 95 and 9.8, 75 |
| A crashed controller's last host served again, s (target 10) | 2.2 | 2.3 | 7.3 and 7.1 |
| A paused controller's: 99% of them, and the last | 2.9, 2.9 | 4.1, 4.2 | 11.5, **28.5** and 9.6, 9.8 |

**At 40,000 hosts the targets are met with little to spare, and a paused controller is not always left within 10 s.**
`served_again_s` in a run's summary is the worse of the last two rows. During a takeover the machine has 5 or 6 idle
cores, and the hollow hosts use 16. A machine whose cores are shared with other tenants can do far worse:
[reconnection-storms](reconnection-storms.md) has every run. In both full runs about 2,200 attempts were needlessly
taken back from their destinations, a bug that has since been fixed. That load is in the column. A third run, of `8086fe8`, had 2,250 at once, an API p99 of 91 ms and 2,030 MiB; its hosts were
served again 5.9 s after the crash, and **26.8 s** after the pause. A fourth, of `0aa286b`, had 2,232, 66 ms, 2,024 MiB,
5.7 s and 8.7 s.

Hosts no longer call a paused controller again before the others. The three runs since were on a machine whose cores
were being taken away. They kept every promise, and **missed the targets**: an API p99 of 113, 196 and 115 ms; 8.2, 14.9
and 10.1 s after the crash; and 13.5, 23.6 and 12.1 s after the pause. Each controller greeted only 270 to 380 hosts a
second after the pause, so allow more controllers on such machines. Two later runs on our own machine met every target:
an API p99 of 80 and 65 ms, and every takeover, the pause's included, within 8.0 and 8.1 s. The second was of `53a34fe`.

At `d65fec1` every host wrote to the store whenever a controller started or woke, and the API's p99 was 316 ms. Those
writes are gone: the worst five seconds now have 1,800 to 2,500 keys written a second, not 10,500. Three runs of `5165fc0` on an idle machine
had a p99 of 96, **103 and 103 ms**, and served the last host again after **10.7, 10.9 and 11.1 s**, so both targets are just missed.
That machine's processors were taken away for 9, 10 and 43 s in all. At load averages of about 95 and 150 the p99 was 383 and 407 ms.
[hollow-hosts](hollow-hosts.md#the-apis-p99) has smaller runs, side by side. Since the bug fixes, this workload's p99 is
**about 1 s**, and a takeover takes 13 to 15 s ([figures](what-the-fixes-cost.md)).

## A restore

`workloads/fleet-restore.toml` takes a backup of the same fleet, loses the store while 400 hosts go away unfenced, and
restores it. Three runs of `5165fc0` on 32 idle cores, and the worse of two on a busy machine. No VM ran twice.

| | Idle | At a load of 125 |
| --- | --- | --- |
| `baton cluster backup`, s | 12.6, 12.0, 12.0 | 11 |
| `baton cluster restore`, s | 43.7, 43.2, 43.4 | 41 |
| From the end of the restore until a new VM runs, s (target 60) | 10.7, 10.4, 11.4 | 12.9 |
| Until one host is drained, s (target 60) | 28.8, 31.3, 38.4 | 39.9 |
| Until all 198,000 VMs of live hosts are listed as running, s | 36.1, 36.1, 37.4 | 42.2 |

These runs are from before a new name, and a VM that had left one of those hosts, needed an operator's word.
The controllers take about 10 s to read the store, and 20 s more to greet all the hosts. A drain starts once its host has
been greeted, which may be last. This one has five small VMs, which need 9.5 s of the link; five of the fleet's usual
size would need 60 s. The API's p99 is about 340 ms over such a run. Each VM takes one write, and so does each host.

    scripts/workload workloads/fleet-restore.toml --out out

## The highest rate of migrations

`workloads/shapes/control-rate.toml` drains 20,000 tiny VMs across 10,000 hollow hosts, so that only the control plane
counts. One run each, on the same machine, at `2d6719e`. No migration failed.

| At once | 50 | 150 | 400 | 1,000 | 3,000 |
| --- | --- | --- | --- | --- | --- |
| Migrations a second | 530 | 1,110 | **1,450** | 1,240 | 1,250 |
| A migration takes, s: median, p99 | 0.08, 1.6 | 0.13, 2.0 | 0.72, 1.7 | 0.73, 4.1 | 1.3, 11 |
| API p99, ms | 36 | 67 | 180 | 88 | 88 |
| Keys written a second | 5,800 | 12,000 | 15,400 | 12,700 | 12,400 |
| Busiest controller and store member, cores | 1.2, 1.5 | 1.8, 1.5 | 2.2, 1.6 | 2.3, 1.7 | 2.1, 1.4 |

The knee is at about 1,100 a second, or 4 million an hour: 65 times the 60,000 that a burst asks for. Past it, migrations
only take longer, and some API calls to a busy controller time out after a second. These rates were held for 14 to 38 s.
At that pace the 200,000 finished migrations that are kept cover three minutes, and their expiry was not part of the test.

