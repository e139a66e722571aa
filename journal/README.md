# The journal

One file for each decision: the problem, what was tried, the numbers, and what we got wrong. Most figures were taken on
a 32-core machine that was busy with other work, and say so. Those from a quiet one are in [the results](../docs/results.md),
those of 0.3.0 in [older-figures](older-figures.md), and the still older ones that some entries point to in `git show 95ba386a:docs/results.md`.

[bugs/](bugs/) has a file for each bug that was found once Baton was feature-complete: how it showed, its cause, its fix, its test, and
what the fix cost. [what-the-fixes-cost](what-the-fixes-cost.md) sums that up, and [reviews/](reviews/) has the attempts to break the fixes.

**What can harm a guest**

- [known-failures](known-failures.md): how each failure that was known at 0.2.0 stands
- [what-ends-a-guests-process](what-ends-a-guests-process.md), [what-orders-a-vms-end](what-orders-a-vms-end.md), [what-cuts-power](what-cuts-power.md) and
  [what-opens-a-disk](what-opens-a-disk.md): every such place, and why its evidence cannot be stale
- [retiring-old-programs](retiring-old-programs.md): how programs from before 0.3.0 are told and refused, and which known issues went with them
- [what-a-guest-needs-of-its-network](what-a-guest-needs-of-its-network.md): MTUs and offloads as levels that placement compares, and taps that stay on their bridge
- [refusals-that-name-their-cause](refusals-that-name-their-cause.md): agents that were turned away in silence, and lists and labels as people save them
- [which-storage](which-storage.md): an id for each storage, when a host may change it, and a mark that an old copy lacks
- [each-guests-own-mark](each-guests-own-mark.md): a mark for each guest, so that it boots from no copy that lacks its writes
- [trusting-a-mount](trusting-a-mount.md): which mounts are refused, which are made safe, and a dead host's locks
- [storage-in-a-pause](storage-in-a-pause.md): a claim that is drafted beforehand, one timing for each host, 27 requests a move, and one call at a time
- [claiming-before-running](claiming-before-running.md): how a real guest keeps its memory when its destination dies
- [taking-the-claim-back](taking-the-claim-back.md): how it resumes without waiting for that destination, and why the disks are still opened after the claim
- [old-wishes](old-wishes.md): each thing that an owner can change after a backup, and how a restore learns of it
- [marking-before-confirming](marking-before-confirming.md): why a simulated guest's write waits for the shared storage
- [false-fences](false-fences.md): how a real guest with no agent learns that it has been replaced
- [ending-a-rollouts-command](ending-a-rollouts-command.md): when the worker and its watchdogs are all killed
- [what-was-taken-from-the-refused-work](what-was-taken-from-the-refused-work.md): fixes without the features that they came with

**The drain**

- [baseline](baseline.md): the commit that later ones are measured against
- [final-figures](final-figures.md): the release against it and 0.3.0, and a fault test that failed
- [leaving-congestion-to-the-kernel](leaving-congestion-to-the-kernel.md): the present transport, one window of rate times round trip, against four others
- [where-the-time-goes](where-the-time-goes.md): the main job beside its limit, phase by phase, and what the hosts wait for
- [where-a-full-drain-loses-time](where-a-full-drain-loses-time.md): the start, the middle and the end of `drain-2000`, and what did not speed it up
- [keeping-sources-apart](keeping-sources-apart.md): why a source fills one destination after another
- [a-drains-processor-time](a-drains-processor-time.md): what a migration costs, what did not make it cheaper, and why attempts were lost with no fault
- [one-chunk-in-flight](one-chunk-in-flight.md): fewer wake-ups for a host that shares an uplink, a cheaper start, and where a drain's processor time still goes
- [the-tail-of-a-drain](the-tail-of-a-drain.md): slow devices' state before memory, a path that stayed slow for good, and long paths that lose packets
- [repeated-chunks](repeated-chunks.md): which copy of a stalled chunk counts
- [real-networks](real-networks.md): the second transport, now replaced, a limit on the added queue, against paced rates
- [sharing-a-link](sharing-a-link.md): the first transport, now replaced, against BBR and Cubic
- [short-of-cores](short-of-cores.md): the cliff in `drain-2000`, and six steps back from it
- [measuring-a-drain-fairly](measuring-a-drain-fairly.md): what a cheaper runner changes by itself, which is the pauses and not the drain
- [what-claims-cost](what-claims-cost.md): under 1% of a drain; the 30% that they were blamed for was a bug in the mirror
- [sending-less](sending-less.md): one device scouts for its group, and the rest go late
- [taking-turns](taking-turns.md): hosts signalled through a bottleneck's queue, before controllers granted reservations
- [starving-an-easy-vm](starving-an-easy-vm.md): who goes first after a long wait, and what tenants and caps did to small VMs
- [which-rules-pay](which-rules-pay.md): each of the scheduler's rules, switched off in turn
- [feeding-slow-devices](feeding-slow-devices.md): keeping every slow device loading from the first moment
- [leaving-a-destination](leaving-a-destination.md): when a migration starts again on another host
- [drain-scheduling](drain-scheduling.md): what a drain opens, when, and towards which host
- [placement-by-resources](placement-by-resources.md) and [packing-devices](packing-devices.md): finding room in a full fleet, and making it
- [avoiding-hosts](avoiding-hosts.md): what one VM learns of a host serves the others
- [one-condition](one-condition.md): one answer to whether a VM is down, one list of what keeps it from moving, and whose fault a failed start is
- [rollouts](rollouts.md): maintaining a fleet with a record for each host, and leases for workers
- [confirming-orders](confirming-orders.md): why a cancel or a cordon is pending until its source has heard
- [steering](steering.md): limits that change under way, a rollout's cap, and retries
- [a-remote-console](a-remote-console.md): numbered calls in place of a stream, and history that moves in the pause
- [last-resorts](last-resorts.md): a long pause or a restart for a VM that cannot move live, as migrations of their own
- [staying-in-the-rack](staying-in-the-rack.md): a neighbour is worth a slightly busier host
- [time-left](time-left.md): what a drain's forecast rests on, and how far off it was
- [predicting-the-pause](predicting-the-pause.md): declared times, measured load rates, and how far off the result is
- [throttle-evidence](throttle-evidence.md): one rule for every fault that meets a throttle
- [what-a-migration-reports](what-a-migration-reports.md): bytes that have arrived, all that a guest lost, and counting a migration once
- [history-and-pauses](history-and-pauses.md): a shared file that no pause waits for, and that loses nothing to a kill
- [dirty-bitmap](dirty-bitmap.md): a summary, so that a pause does not grow with the VM
- [resuming](resuming.md): an attempt outlives its link, and how long it waits for a new one
- [data-path](data-path.md): buffered TLS against TLS straight on the socket
- [guests-that-work-in-phases](guests-that-work-in-phases.md): waiting for a quiet phase, and one meter of regrowth
- [compression](compression.md): ahead of the link, on idle processors, against `virsh` with zstd
- [cores-for-migrations](cores-for-migrations.md): an affinity, and what a guest's own work loses
- [fast-hosts](fast-hosts.md): pages, hashing and channels at 100 Gbit/s, and how far the roofline is
- [tls-records](tls-records.md): OpenSSL's copies, and why records of our own were turned down; pacing and channels on fast paths
- [default-deadline](default-deadline.md): a deadline that follows the first copy, and early word of a livelock
- [memory-allocation](memory-allocation.md) and [short-turns](short-turns.md): what the kernel costs a destination, and a pause

**Being right**

- [bounds-and-revocation](bounds-and-revocation.md): one walk over the schema, an account for each caller, and closing gRPC's sockets
- [claims](claims.md): numbered files on shared storage, against a lock and against waiting for hosts
- [storage-folder](storage-folder.md): who calls a mount that may hang, what a claim costs, and how two hosts check their mounts
- [old-claims](old-claims.md): a floor behind which they are deleted, and a seal that keeps 0.3.0 away from them
- [backends](backends.md): typed settings against opaque ones, the test hook, and the journal
- [one-handover](one-handover.md): real and byte-free VMs run one state machine, and how their two copies differed
- [against-virsh](against-virsh.md): real guests against their targets and `virsh migrate`, and where a blackout goes
- [comparing-memory-under-kvm](comparing-memory-under-kvm.md): hashing before KVM writes to an arriving guest, and naming the pages that differ
- [syncing-disks](syncing-disks.md): making QEMU's syncs for it, so that a flush ahead hides no error and freezes no guest; the cache mode after a move
- [vlans-and-vhost](vlans-and-vhost.md): VLANs, Open vSwitch, queues and vhost for a guest that moves
- [importing-domains](importing-domains.md): reading libvirt's XML so that nothing is lost unseen, and changing a spec
- [naming-dirty-pages](naming-dirty-pages.md): a real guest's memory from shared memory, against carrying QEMU's multifd channels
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
- [guarding-a-members-database](guarding-a-members-database.md): the kernel ends an etcd that is sent a database, against keeping that in memory
- [etcd-3.5](etcd-3.5.md): what differs from 3.4, and a power cut halfway through the upgrade
- [restoring-the-store](restoring-the-store.md): generations and a majority of the hosts, against a census of them all

**Finding out**

- [bugs](bugs.md): each one, and what found it; and [suspicions](suspicions.md)
- [simulator](simulator.md), [spin-models](spin-models.md), [fault-workloads](fault-workloads.md), [audit](audit.md), [promise-checks](promise-checks.md)
- [emulating-a-network](emulating-a-network.md): delay, loss and tenants without netem, checked with plain TCP
- [cloud-images](cloud-images.md): base images, UEFI, SCSI and the guest's clock, with the disks' promises kept
- [vfio-devices](vfio-devices.md): starting guests with real devices, and giving each device to one guest
- [moving-vfio-devices](moving-vfio-devices.md): Baton drives the devices itself, in place of following QEMU's trace events
- [the-lab](the-lab.md): KVM, NFS and real reboots with no hardware, and what Debian 13 took
- [test-time](test-time.md): each stage of `scripts/test`, before and after they overlapped
- [full-runs](full-runs.md): each full run of the tests, and what failed in it
- [peak-audits](peak-audits.md): three audits of 2,000 migrations under faults, of which two broke rules on time
- [the-manual](the-manual.md): pages by reader, what went beside the code, and why it is little shorter
- [prior-art](prior-art.md): what QEMU, libvirt, KubeVirt and others do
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
- [a-fleet-at-its-peak](a-fleet-at-its-peak.md): who hears hosts' traffic, who is let in first, and what breaks next; [sizing-runs](sizing-runs.md) has the earlier runs
- [vms-that-are-down](vms-that-are-down.md): work that follows what has changed, and restarts beside a drain
- [recent-reads](recent-reads.md): reads that skip the store, and what their token must name
- [a-whole-zone](a-whole-zone.md): 100,000 hosts on 25 machines, what broke, and listing the store in slices
- [cells](cells.md): one limit over control planes that share no store, and one plane against four
- [a-zone-in-cells](a-zone-in-cells.md): 100,000 hosts as ten cells, where their drain loses time, and a minute that was the runner's
- [hollow-hosts](hollow-hosts.md) and [reconnection-storms](reconnection-storms.md): 40,000 hosts on one machine
- [many-machines](many-machines.md): runs on 52, and what a real network does to short queues
- [web-credential](web-credential.md) and [ending-a-local-cluster](ending-a-local-cluster.md)

## Open problems

[real-networks.md](real-networks.md#what-is-left) has those of networks with delay and other traffic. On one without,
**the bottleneck** of a drain is its busiest link, which is full from the third second to the last. Of the 9 or
10 points over the floor in `drain-2000.toml`, 4.6 are TCP/IP headers, which the floor leaves out; 2.9 are state that
changed after it was sent; and about 1.5 are the start, when 2,000 processes and their links are set up at once. To try:
open an `at_once` drain's later attempts more slowly. On fast links it is the kernel, clearing the destination's pages.

**Targets missed**

| Target | Measured | Why, and what to try |
| --- | --- | --- |
| `drain-2000`: no pause over 300 ms, and a p99 of 100; `giant`: 1.5 times the floor | Met by the last three runs of each. One earlier run had 330 and 195 ms; 1.71 | The virtual machine's cores were being taken away just then, which we take for the cause ([baseline.md](baseline.md)). Light pauses now end at half the budget, which narrows the risk and does not remove it ([short-turns](short-turns.md#slack-for-a-stolen-core)). To try: end them sooner still |
| The code for lost records at two thirds of its size | A ninth larger | The part that could be replaced was only a third of it ([restoring-the-store](restoring-the-store.md#size)) |
| At most 0.1% of convergent schedules aborted | 0.060% of 66,000 fresh schedules, but 0.143% in one run of 11,000 | Storms that pass just before half the deadline, and gaps that come by chance ([stall-detector](stall-detector.md#room)). Livelocks reported in time, 99.65% against 99%, leave a little room to judge later |
| At 40,000 hosts, a lost controller's racks served within 10 s, and an API p99 of 100 ms | The last three runs had 10.7 to 11.1 s, and 96 to 103 ms. Two earlier ones had 8.0 and 8.1 s, 80 and 65 ms. On a machine whose cores were being taken away: 12.1 to 23.6 s after a pause, 8.2 to 14.9 after a crash, and 113 to 196 ms | Three controllers greeted 800 to 1,150 hosts a second, and a pause needs 1,200. Try more controllers, or a second thread at the turnstile ([reconnection-storms.md](reconnection-storms.md#the-third-round-the-tail-after-a-pause)) |

**Weak spots that no target names**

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
- **etcd on a disk that is shared with the hosts** makes guests' writes, and recovery, take seconds.
- **Checkpoints are rarely used**, since a host writes none while it migrates. Replay is fast only because the simulated
  state is a function of its inputs.
- **Admission keeps nothing for the zero pages of VMs that run**, nor for what another agent in the same cgroup has
  promised. It has not been run under a real cgroup's limit ([memory-allocation.md](memory-allocation.md#in-a-container)).
- [The checks' page](../tools/promise_check/README.md) ends with what nothing checks.
