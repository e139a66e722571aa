# The journal

One file for each decision: the problem, what was tried, the numbers, and what we got wrong. Most figures were taken on
a 32-core machine that was busy with other work, and say so. Those from a quiet one are in [the results](../docs/results.md),
and the older ones that some entries point to are in `git show 95ba386a:docs/results.md`.

[bugs/](bugs/) has a file for each bug that was found once Baton was feature-complete: how it showed, its cause, its fix, its test, and
what the fix cost. [what-the-fixes-cost](what-the-fixes-cost.md) sums that up, and [reviews/](reviews/) has the attempts to break the fixes.

**The drain**

- [baseline](baseline.md): the commit that later ones are measured against
- [leaving-congestion-to-the-kernel](leaving-congestion-to-the-kernel.md): the present transport, one window of rate times round trip, against four others
- [where-a-full-drain-loses-time](where-a-full-drain-loses-time.md): the start, the middle and the end of `drain-2000`, and what did not speed it up
- [keeping-sources-apart](keeping-sources-apart.md): why a source fills one destination after another, and uses Reno on a slow link
- [the-tail-of-a-drain](the-tail-of-a-drain.md): slow devices' state before memory, and a path that stayed slow for good
- [tenants-and-random-networks](tenants-and-random-networks.md): what drawn networks found, and what became of the old transport's tests
- [repeated-chunks](repeated-chunks.md): which copy of a stalled chunk counts
- [real-networks](real-networks.md): the second transport, now replaced, a limit on the added queue, against paced rates
- [sharing-a-link](sharing-a-link.md): the first transport, now replaced, against BBR and Cubic
- [short-of-cores](short-of-cores.md): the cliff in `drain-2000`, and six steps back from it
- [measuring-a-drain-fairly](measuring-a-drain-fairly.md): what a cheaper runner changes by itself, which is the pauses and not the drain
- [what-claims-cost](what-claims-cost.md): under 1% of a drain; the 30% that they were blamed for was a bug in the mirror
- [sending-less](sending-less.md): one device scouts for its group, and the rest go late
- [taking-turns](taking-turns.md): hosts signalled through a bottleneck's queue, before controllers granted reservations
- [starving-an-easy-vm](starving-an-easy-vm.md): who goes first after a long wait, and what tenants and caps did to small VMs
- [drain-scheduling](drain-scheduling.md): what a drain opens, when, and towards which host
- [placement-by-resources](placement-by-resources.md) and [packing-devices](packing-devices.md): finding room in a full fleet, and making it
- [avoiding-hosts](avoiding-hosts.md): what one VM learns of a host serves the others
- [rollouts](rollouts.md): maintaining a fleet with a record for each host, and leases for workers
- [policies](policies.md): what a VM asks of its own moves
- [staying-in-the-rack](staying-in-the-rack.md): a neighbour is worth a slightly busier host
- [time-left](time-left.md): what a drain's forecast rests on, and how far off it was
- [predicting-the-pause](predicting-the-pause.md): declared times, measured load rates, and how far off the result is
- [dirty-bitmap](dirty-bitmap.md): a summary, so that a pause does not grow with the VM
- [resuming](resuming.md): an attempt outlives its link, and how long it waits for a new one
- [data-path](data-path.md): buffered TLS against TLS straight on the socket
- [guests-that-work-in-phases](guests-that-work-in-phases.md): waiting for a quiet phase, and one meter of regrowth
- [fast-hosts](fast-hosts.md): pages, hashing and channels at 100 Gbit/s, and how far the roofline is
- [default-deadline](default-deadline.md): a deadline that follows the first copy, and early word of a livelock
- [memory-allocation](memory-allocation.md) and [short-turns](short-turns.md): what the kernel costs a destination, and a pause

**Being right**

- [bounds-and-revocation](bounds-and-revocation.md): one walk over the schema, an account for each caller, and closing gRPC's sockets
- [claims](claims.md): numbered files on shared storage, against a lock and against waiting for hosts
- [journals-on-the-storage](journals-on-the-storage.md): a guest's writes without the store, and which rules the claims make needless
- [storage-folder](storage-folder.md): who calls a mount that may hang, what a claim costs, and how two hosts check their mounts
- [backends](backends.md): typed settings against opaque ones, the test hook, and the journal
- [one-handover](one-handover.md): real and byte-free VMs run one state machine, and how their two copies differed
- [against-virsh](against-virsh.md): real guests against their targets and `virsh migrate`, and where a blackout goes
- [qemu-process](qemu-process.md): real guests: carrying QEMU's stream, undoing a pause, keeping a disk whole, and what is left to do
- [handover](handover.md): the direct grant, against a commit in etcd
- [hung-devices](hung-devices.md): a hung device against a slow one, and redialling a VM
- [clocks](clocks.md): the planner's monotonic clock and the store's revision, in place of wall clocks
- [safe-to-reboot](safe-to-reboot.md): cordons with owners, and what it takes to call a host empty
- [proof-that-a-run-ended](proof-that-a-run-ended.md): what tells a restarted host from its clone
- [failed-starts](failed-starts.md): when a VM that is down may be given to another host
- [power-fencing](power-fencing.md): a fence rests only on a reading of "off", and a beat on the storage keeps sound hosts on
- [events](events.md): each event rides in the transaction that causes it
- [stall-detector](stall-detector.md): four detectors on the same schedules
- [legacy-acknowledgment](legacy-acknowledgment.md): spent first, or last
- [state-as-a-function](state-as-a-function.md): why a journal compacts to one entry
- [store-client](store-client.md) and [rebuilding-store-members](rebuilding-store-members.md): living with etcd 3.4
- [a-checksum-on-every-value](a-checksum-on-every-value.md), [the-supervisor-does-all-upkeep](the-supervisor-does-all-upkeep.md) and
  [revocations-on-the-controllers-disk](revocations-on-the-controllers-disk.md): three rules in place of guesses about the store
- [restoring-the-store](restoring-the-store.md): generations and a majority of the hosts, against a census of them all

**Finding out**

- [bugs](bugs.md): each one, and what found it; and [suspicions](suspicions.md)
- [simulator](simulator.md), [spin-models](spin-models.md), [fault-workloads](fault-workloads.md), [audit](audit.md), [promise-checks](promise-checks.md)
- [emulating-a-network](emulating-a-network.md): delay, loss and tenants without netem, checked with plain TCP
- [test-time](test-time.md): each stage of `scripts/test`, before and after they overlapped
- [the-manual](the-manual.md): which pages there are, and what went beside the code
- [thread-sanitizer-and-grpc](thread-sanitizer-and-grpc.md)

**The fleet, and its operators**

- [selections](selections.md): labels narrow, a cordon follows its rack, and repeated drains
- [reading-settings](reading-settings.md): one reader for every program, and what systemd needs
- [true-reports](true-reports.md): VMs that are down, dry runs, and controllers that cannot hear each other
- [spreading-the-voters](spreading-the-voters.md): equal sections of the racks, against a hash
- [saying-no](saying-no.md): a bound on when a command was given, and what a dry run counts
- [one-planner](one-planner.md): racks are sharded, and planning is not
- [a-slow-control-plane](a-slow-control-plane.md): retries before starts, and attempts that outlast a controller's doubts
- [a-busy-controller](a-busy-controller.md): walks, a mirror that fell behind, one hot key, and what an overloaded controller does
- [standby-streams](standby-streams.md): a takeover with no handshakes, hedged reads, and a controller's start
- [a-fleet-at-its-peak](a-fleet-at-its-peak.md): who hears hosts' traffic, and who is let in first; [sizing-runs](sizing-runs.md) has the earlier runs
- [a-whole-zone](a-whole-zone.md): 100,000 hosts on 25 machines, how a controller reads a large store, and what breaks next
- [hollow-hosts](hollow-hosts.md) and [reconnection-storms](reconnection-storms.md): 40,000 hosts on one machine
- [many-machines](many-machines.md): runs on 52, and what a real network does to short queues
- [web-credential](web-credential.md) and [ending-a-local-cluster](ending-a-local-cluster.md)

## Weak spots that no target names

- **Without real-time priority, a starved host can break promise 5.** Nothing may resume a VM after the grant. A stall
  of the whole machine can do so even with it.
- **Under faults, the last few migrations of `drain-2000` end 20 s after the rest.** Each lost attempt costs its VM another
  7 s of loading. In the run that we traced, the very last VM lost two, and then waited for the store's power.
- **A drain onto legacy hosts starts each VM again whenever a device regrows late.** One took 5.4 times its floor.
- **A pause that does not fit a bottleneck which other hosts keep contesting is not refused early**, if it would fit the
  host's own link. It goes on trying until its deadline.
- **Whether there is another destination is judged once**, when an attempt is opened ([resuming.md](resuming.md)).
- **The store tests' own probe gives a handshake 1 s.** That failed `EachInTurnComesBackWithAnEmptyDisk/5` once, under
  ThreadSanitizer at a load of 280 on 12 cores. The members no longer have that limit.
- **etcd on a disk that is shared with the hosts** makes recovery take seconds.
- **Checkpoints are rarely used**, since a host writes none while it migrates. Replay is fast only because the simulated
  state is a function of its inputs.
- **Admission keeps nothing for the zero pages of VMs that run**, nor for what another agent in the same cgroup has
  promised. It has not been run under a real cgroup's limit ([memory-allocation.md](memory-allocation.md#in-a-container)).
- [The checks' page](../tools/promise_check/README.md) ends with what nothing checks.

## The bottleneck

**A full drain** takes 15 to 17 points over its floor. Headers are 4.6 of them, and state that is sent again about 3. The rest is the start, when 2,000 processes and their links are set up at once,
and a tail in which the busiest hosts finish alone. The hosts' 27 cores are 90% busy, a quarter of that with the emulated delay, so any stall empties the queues. With no delay it takes 1.10.
Try first three quiet pairs of [Reno and the shortfall](keeping-sources-apart.md), and then keep hosts from taking their own handshakes for tenants.

**On fast links** it is the processors: half in the kernel's network, and a third in AES. **In a large fleet** it is reads that wait behind the store's bursts of writes.

## Targets missed

[The results](../docs/results.md) have the figures, and how many runs each rests on. Many rest on one.

| Target | Missed by | Why, and what to try next |
| --- | --- | --- |
| `drain-2000` | 4%; its API's p99 by a quarter, in one run of three | Above |
| The same with three kills | 31%; the pause by 80% | One starved run of earlier code. Measure it again |
| `few-spares`; `bbr-4` | 0.4%; 3%, and its pause by 45% | Tenants keep more than they must ([tenants-and-random-networks](tenants-and-random-networks.md)) |
| The pauses of `short-queues` and `real-network` | 28%; 60% | Not traced. Reno halved the last state's time in `drain-2000` |
| No attempt lost without a fault | Two in `busy-links`, and up to seven in `fleet.toml` | In the second, needless redirections. Have sources report each path's queue ([drain-scheduling](drain-scheduling.md#redirections-between-equal-hosts)) |
| `slow-devices` | 10 to 51% | The simulator gains more than real runs do, and why is not known ([the-tail-of-a-drain](the-tail-of-a-drain.md)) |
| `fast-host`; its CPU; `big-devices` | 47%; 82%; 19% | The roofline program misses the first two as well on this machine. Try kernel TLS, and fewer copies ([fast-hosts](fast-hosts.md)) |
| Twice QEMU's rate, for half its CPU | 1.5 times, for 0.54 | It is over twice if QEMU's start-up counts, as Baton's does |
| `idle-pause` | 40% | [fast-hosts](fast-hosts.md) |
| Real guests' pause; their blackout | 33%; threefold | QEMU translates the guest's code afresh. Run it with KVM ([against-virsh](against-virsh.md)) |
| The API's p99 at 40,000 hosts | Three to tenfold on shared cores; 1.2 to 2.2 times on its own, and 3.5 in a rollout | Offer reads that may be a few seconds old ([a-whole-zone](a-whole-zone.md)) |
| There, the API after all controllers restart; a crash's takeover | 36%; up to 15%, on its own machines | Huge pages throughout meet both, for a third more memory |
| The zone's drain, API, takeover and restart | 4%; 27 times; 90%; 125% | [What breaks next](a-whole-zone.md#what-breaks-next). Then cells |
| Ten million simulated migrations on the final code | Four fifths | Each costs three times what it once did. The last two million still found a bug, so run the rest |
| No voters, and no journal in the service | Both remain | The voters guard names, deletions and revocations, and the store keeps older processes' journals ([journals-on-the-storage](journals-on-the-storage.md)) |
| The code for lost records at two thirds of its size | A ninth larger | The part that could be replaced was only a third of it ([restoring-the-store](restoring-the-store.md#size)) |
| At most 0.1% of convergent schedules aborted | 0.15% in some small samples | Storms that pass just before half the deadline ([stall-detector](stall-detector.md#room)) |
