# How hollow hosts are built

**The problem.** 40,000 real agents, each on its own TLS connection, moving 250 TiB between them, on one machine.

- **Processes, not threads.** A process may hold 20,000 descriptors, so there had to be several. Given that, one event
  loop each needs no locks. A rack stays in one process, so its uplink is plain arithmetic.
- **A trunk of Asio and TLS, not gRPC.** Some 100,000 small frames a second are spread over 380 pairs of processes, too
  thinly to batch. gRPC was ruled out on an estimate, and its cost for heartbeats (`reconnection-storms.md`) bore that out.
- **Each pipe is booked on its own,** and a chunk arrives when the slowest is done. Booking them one after another would
  add a whole chunk's delay at each of four hops, and leave an uplink idle while a sender's own queue drained. Drains of
  1,000 and 10,000 hosts took 1.004 and 1.003 times their floor.
- **A chunk is 20 ms of the link.** The full run's 6,886 migrations of about 40 GiB then cost 20 processes at most 0.68 cores
  each, handshakes included, and no pause was undone.
- **The slack is 25 ms.** On a machine at load 140 to 370, with hosts kept waiting for over 100 ms, many small migrations
  failed with `pause_budget`: 1 and then 1,343 in two runs. With 10 ms, 416 did, at a higher load still. That settles
  nothing, so the value of the full run stays. Hollow hosts need an idle machine.
- **Pools.** A byte-free VM cannot land on a real host. Rather than teach placement about hollow hosts, it respects one
  label, `pool`, which operators can use for such things as CPU generations.
- **They are checked too.** Hollow VMs record where they run, under other event names. That caught a bug in `simulation/model` that
  the simulator, whose clock stands still within a step, could not.

## A restore of 40,000 hosts

**The problem.** After a restore, with 400 of 40,000 hosts away, a VM must be created and a host drained within 60 s.
Nothing measured that, so workloads gained the action `restore`. [older-figures.md](older-figures.md#a-restore) has the figures.
With the census (`d65fec1`), neither had happened after 185 s.

- **The hosts that are away keep their VMs running.** Only their agents are killed. The service cannot tell the
  difference, and the checker would see a second copy with no new rule.
- **A hollow agent that was told to start again only stopped,** and its successor forgot the store's position. The small
  test restarts the drained host's agent after the backup, and without the fix that drain waits for ever.
- **The new VM never ran,** even with generations. The backup says that every host is up, so placement could choose one that
  had gone since, and such a VM waits for a fence. Placement could pass over hosts that own an old record, but not an
  empty host, which it prefers. It could go by who has been heard, but a controller hears only its own hosts. At first a restore
  wrote every host as unreachable (9201270), but a rollback that nobody announced did not get that. Now a host is up only
  once it has attached in the present generation (404c658). That costs 40,000 writes beside the VMs' 200,000.
- **Three hosts in four paid for two handshakes.** A restore restarts every controller, and a host that calls one at random
  was redirected to its rack's. A controller that has just started now keeps such hosts as guests, as it does in a takeover.
  With 15,000 hosts, side by side at a load of 110 to 150, all VMs were listed after 18.5 s, against 24.4 s.
- **Not built:** holding the hosts' calls open while the restore runs. It would save most of the 20 s of greetings, but a
  controller with the wrong store would then keep hosts from the others. Nor did we raise the limit of 100 hosts' writes in
  flight. Most VMs are adopted in the last 10 s, once the handshakes are over, and a cordoned host goes first anyway.
- **Wrong guess:** that the 200,000 writes would be the bottleneck. The store took 33,000 keys a second, and in a profile of
  the controllers, making and mirroring those writes was about a tenth. Most of the time goes to reading the store and to handshakes.
- **A bug in the runner.** Its wait for all VMs to run read one page, which looks at 10,000 VMs at most. It now reads all.

## The API's p99

It had gone from 75 ms to 316 in `fleet.toml`. We timed each slow call of one run of `d65fec1`, at a load of about 50. Of
99,000 calls 3,090 took over 100 ms, where the target allows 990.

| When | Calls over 100 ms | Keys written meanwhile |
| --- | --- | --- |
| The paused controller wakes, and begins a timeline | 660 | 52,000 |
| The crashed controller returns | 880 | 135,000 |
| The two takeovers | 1,230 | About as usual |
| The rest, most of them when the store's leader is killed | 320 | |

So each host's write on a new timeline was half of it, and generations removed those writes. Side by side with 10,000 hosts,
at a load of 60 to 90:

| | `d48674e` | `d65fec1` | With generations |
| --- | --- | --- | --- |
| API, ms: median, p99 | 10.7, 78 | 11.2, 112 | 13.4, 87 |
| Keys written a second: mean, worst 5 s | 184, 561 | 336, 3,577 | 177, 602 |
| Busiest controller, cores | 0.27 | 0.32 | 0.33 |

What is left is the takeovers, in which every answer from the store waits behind handshakes. A read that came just after
the controller had asked the store for its revision waited for that answer, and then for its own. The controller now asks
again after 20 ms, not 250. In one pair of runs with 15,000 hosts, 639 calls were slow instead of 849, and the p99 was
98 ms instead of 108.

**Wrong guess:** that signing positions would show. It is not among the controller's 60 costliest functions. The sweep of
connections, which is new since `d48674e`, takes 4% of its time, on a thread of its own.

**The target is just missed.** Three full-size runs on an idle machine had a p99 of 96, 103 and 103 ms, and takeovers of 10.7 to
11.1 s. We did not run `d65fec1` beside them. Two runs at loads of about 95 and 150 had 383 and 407 ms. To try next: take the
store's answers on a thread that does no handshakes.

**Claims.** A destination now reads its source's claim before the pause, and each hollow host has a storage of its own, so no hollow VM could move. Sharing files among the
processes would measure that service and not the controller. The links instead clear the offer's lineage, which makes the source pass for one that writes no claims.
So hollow runs make one read fewer for each move, and do not test that an offer from another lineage is ignored.
