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
- **They are checked too.** Hollow VMs record where they run, under other event names. That caught a bug in `src/model` that
  the simulator, whose clock stands still within a step, could not.
