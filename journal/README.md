# The journal

One file for each decision: the problem, what was tried, the numbers, and what we got wrong. Most figures were taken on
a 32-core machine that was busy with other work, and say so. Those from a quiet one are in [the results](../docs/results.md).

**The drain**

- [baseline](baseline.md): the commit that later ones are measured against
- [sharing-a-link](sharing-a-link.md): our own windows, weighted by each host's backlog, against BBR and Cubic
- [short-of-cores](short-of-cores.md): the cliff in `drain-2000`, and six steps back from it
- [sending-less](sending-less.md): one device scouts for its group, and the rest go late
- [taking-turns](taking-turns.md): hosts signal through a bottleneck's queue
- [drain-scheduling](drain-scheduling.md): what a drain opens, when, and towards which host
- [data-path](data-path.md): buffered TLS against TLS straight on the socket
- [memory-allocation](memory-allocation.md) and [short-turns](short-turns.md): what the kernel costs a destination, and a pause

**Being right**

- [handover](handover.md): the direct grant, against a commit in etcd
- [stall-detector](stall-detector.md): four detectors on the same schedules
- [legacy-acknowledgment](legacy-acknowledgment.md): spent first, or last
- [state-as-a-function](state-as-a-function.md): why a journal compacts to one entry
- [store-client](store-client.md) and [rebuilding-store-members](rebuilding-store-members.md): living with etcd 3.4

**Finding out**

- [bugs](bugs.md): each one, and what found it
- [simulator](simulator.md), [spin-models](spin-models.md), [fault-workloads](fault-workloads.md), [audit](audit.md)
- [thread-sanitizer-and-grpc](thread-sanitizer-and-grpc.md)

**The fleet, and its operators**

- [one-planner](one-planner.md): racks are sharded, and planning is not
- [a-slow-control-plane](a-slow-control-plane.md): retries before starts, and attempts that outlast a controller's doubts
- [hollow-hosts](hollow-hosts.md) and [reconnection-storms](reconnection-storms.md): 40,000 hosts on one machine
- [many-machines](many-machines.md): two runs on 52
- [web-credential](web-credential.md) and [ending-a-local-cluster](ending-a-local-cluster.md)

## Open problems

**The present bottleneck** of `drain-2000.toml` is CPU, and it comes first: see the table. Where there are cores to spare, the busiest link is full from end to end. Of the 11 or 12% over the
floor, 4.6 points are TCP/IP headers, which the floor leaves out, and about 4 are state that changed after it was sent.
Frames, TLS and the first and last moments are the rest. On fast links it is the kernel, clearing the destination's pages.

**Targets missed**

| Target | Measured | Why, and what to try |
| --- | --- | --- |
| `drain-2000`: 1.3 times the floor, a p99 of 100 ms, 2,000 at once, and no pause over 300 ms | 1.92, 192 ms, 1,932, and one of 305 ms, at worst; 1.13, 38 ms and 2,000 on a faster machine | Out of cores, and slower then than the baseline. [baseline.md](baseline.md#after-the-fixes) has the leads |
| 99% of livelocks reported in time, and at most 0.1% wrongly aborted | 98.90, 98.75 and 99.08%; 0.102, 0.086 and 0.087% | Three runs, on three late commits. The detector sits on both targets |
| At 40,000 hosts, a paused controller's racks served within 10 s, as a dead one's are | 9.8 and 28.5 s | 2 s to notice, then 10,000 handshakes on a machine with few idle cores. Have a host remember which controller it lost ([reconnection-storms.md](reconnection-storms.md)) |

**Weak spots that no target names**

- **`faults.toml` failed on 8 of 20 seeds** when ten ran at once on the final code ([fault-workloads.md](fault-workloads.md#the-last-pass-failed)).
- **A starved host can break promise 5.** Nothing may resume a VM after the grant, so a host that stalls just then for
  longer than the reserve overruns the budget. We saw it on a crowded machine, and in `drain-2000.toml` alone. Real-time
  priority for the few threads on a pause's path would shrink the window.
- **Heavy pauses and busy guests behind one uplink** drain in 2.4 and 1.9 times the floor, and queues of 3 ms in 1.26.
  A controller that learned the links' capacities could schedule turns outright.
- **A broken link restarts its attempt from the first byte.** For a very large VM, resuming would pay.
- **A starved store member is slow to rejoin.** Its survey of the others gives a handshake 1 s, and then starts a new
  one. Under ThreadSanitizer at a load of 280 on 12 cores, rejoining took 40 s, and `EachInTurnComesBackWithAnEmptyDisk/5`
  failed: its own probe has the same limit. Keeping a connection that is still being made should mend both.
- **etcd on a disk that is shared with the hosts** makes guests' writes, and recovery, take seconds.
- **The stall detector reports 98.8% of livelocks in time, against 99%**, since an independent check narrowed an excuse
  of its oracle ([stall-detector](stall-detector.md)). About one study of 10,000 schedules in five will miss a target by chance,
  and 0.7% of guests that needed no throttling lose over a second.
- **Checkpoints are rarely used**, since a host writes none while it migrates. Replay is fast only because the simulated
  state is a function of its inputs.
- **Admission reads no cgroup's limit**, and keeps nothing for the zero pages of VMs that run.
- [promises.md](../docs/promises.md) ends with what nothing checks.
