# Bugs, and what found them

| What was wrong | What found it | The fix |
| --- | --- | --- |
| A controller whose mirror lagged, or that had just woken, took its colleagues for dead and skipped its read barrier: it said NOT_FOUND of a migration that another had confirmed | The simulator, 4 of its first 40 seeds | Every colleague must vouch, dead-looking or not, in gossip that echoes a stamp sent after the wait began |
| After a write of unknown outcome, a controller planned the call again, met its own migration in the mirror before the receipt, and refused a call that had taken effect | The simulator | After an unknown outcome it says UNAVAILABLE, never a refusal |
| A source that ran out of time while offering blamed a live destination with `peer_lost` | The simulator | The reason is `deadline` |
| A controller that had lost the store kept its hosts: the others took it for dead and stopped gossiping to it, so it knew of nowhere to send them | `ShardTest.AControllerThatCannotReachTheStore...` | Gossip goes to every member, live or not |
| Once a controller had refused a connection, the command line could fail to reach it for over 90 s: calls on a failed gRPC channel end at once, so nothing drove its next handshake | `baton up` in the end-to-end tests, on a loaded machine | A new channel for each try |
| `baton up` returned before a restarted host was back, because its last run still looked up | A test that broke the host's key, and expected `up` to fail | Wait for a later run |
| `baton migration explain` said that every migration took 0 ms: times since 1970 were clamped before they were subtracted | Reading the demo's output | Subtract first |
| Controllers that started together took the planner's role from each other every few milliseconds, until their second beat: each saw the other as not yet ready | The log of `baton up --controller-count 2` | A controller beats only once it is ready, and claims only after its beat is stored |
| Gossip to a controller that had started later could stay down for good: its calls failed fast, so gRPC left the reconnection's handshake to a 5 s poller | `tests/api/test_idempotency.py` on a loaded machine | Gossip waits for the channel, up to its 1 s deadline |
| A drain finished while a VM was on its way to one of its hosts: a creation, a recovery or an attempt planned before the drain began could commit after it | The simulator, 7 of 2,820 seeds | Every placement is conditional on no drain having begun since; a drain surveys its hosts afresh before it finishes |
| With a budget of 10 ms, a grant waited behind the same host's other migrations and the pause overran | The simulator, 1 of 2,820 seeds | The reserve for the grant covers what the host has in flight |
| With 10,000 hosts on a busy machine, controllers began every TLS handshake at once; callers gave up and called again, and for 50 s almost nobody got in | `fleet.toml` at a quarter of its size | Spread and back off the calls, name a fallback controller, and admit connections through a turnstile (`journal/reconnection-storms.md`) |
| A byte-free VM reported its state a microsecond after its clock had restarted, so 3 in 1,119 arrived with another digest | The checker of hollow VMs | Report first, then start the clock |
| An agent that died between starting a VM's process and noting its pid left a VM that could boot but never be adopted | Reading the launch path for crash points; a test now covers it | The process notes its own pid before it takes a command, and adoption tries again while the lock is held |
| After the store's leader died, the client went on sending to it until the next probe, failing a batch every millisecond | The log of the test that kills all members | A failed batch drops the route at once, so transactions wait for the next leader |
| A web request with a body got no answer before its connection closed | `test_a_bad_request_is_refused` | Read only the header, and refuse if more is to come |
| A host's session that began with no Hello, or a malformed one, ended with status OK and no reason | Writing the test of 1,000 hostile requests | The stream ends with INVALID_ARGUMENT, and says what is wrong |
| When its probes of etcd timed out, a controller threw its connections away. In a storm of handshakes, and out of descriptors, it could make no new one for 80 s | 40,000 hollow hosts attaching, at a load average of 100 | Keep the old connection, try a spare beside it, and keep the route while nothing is better |
| A drain's first six attempts were opened before the link had been measured; on a 20 Mbit/s link two of them ran out their deadline while waiting | A workload written to test that guess | An unmeasured link is taken to carry 2 MiB/s, and the host reports its rate after 150 ms |
| A migration that was accepted while its source was dead failed with `peer_lost` when that host was fenced, although the VM then ran elsewhere | `faults.toml`, seed 3 | A migration that has not begun follows its VM |
| If a destination crashed after its migration was reported completed, the VM was replayed only to its last journalled input, which could be long before it arrived | Reading the design's promise against the code; both checkers now test it, and both failed before the fix | Arrival is an input, and the claim writes it to the journal in the same transaction |
| A completed migration could report no pause. The source measured it only on the destination's reply, which the record can overtake | The test with a real Prometheus, at a load average of 140 | Whichever of the two comes first ends the pause |
| A migration that had nowhere to go because of a drain failed as `peer_lost`, naming a host that had long been back | The simulator, 3 of 19,000 seeds | `peer_lost` only while the last destination is still lost |
| After packet loss had lowered a path's measured rate, an attempt gave the right of way up whenever a round left nothing, asked again a millisecond later, and backed off further each time | The simulator: an easy VM made no progress for 6 s | It keeps the right of way until it pauses or has waited in vain |
| With a budget of 10 ms, the host's other attempts filled the queue between the reserve being worked out and the grant being sent | The simulator, 1 of 1,926 seeds | While the host has other attempts, the reserve covers the longest ordinary queue |
| 48 heavy pauses behind one uplink probed it at once, each measured an eighth of it, and all were refused as `pause_budget` | `workloads/shapes/heavy-stops.toml` | Hosts take turns at the bottleneck (taking-turns.md) |
| A pause's first burst overflowed the 20 ms queue of a 30 Mbit/s link, and the loss cost it 200 ms | `workloads/shapes/thin-links.toml` | Every window has a ceiling in time, not only in bytes |
| With time for only four rounds, throttling began after the third and the deadline passed | Simulator, seed 279 | When time is short, a round that is losing is throttled at once |
| The predicted pause counted a path's distance twice, and refused a pause that would have fitted | Simulator, seed 2802 | Distance counts one and a half times, and only queues twice |
| A pause that waited for a 204 ms load left the watchdog 45 ms, which a starved host overran | A random workload at load average 130 | A wait may take only 64% of the budget |
| On a starved host the grant took 107 ms from the give-up to the run, with 50 in reserve: a pause of 357 ms | Random workload 165, at a load average of 147 | The reserve grows with how late the agent's own timers have been firing |
| The runner could not cut a controller's power, and stopped with a traceback | Random workload 19 | A controller gets a loop device too |
| `corrupt`, given to a destination in the pause, flipped nothing | Reading the history of each cell of fault by phase | The source flips that bit |
| The checker failed a drain that a fence had finished, and a queued migration whose source was fenced | Random workload 28; the cells of `destroy` | It demands that such a VM next runs off the drained hosts; it times a migration that ends in the queue from its creation |
| Tenants' traffic could fail to start without the run noticing | `test_tenants_use_their_share_of_an_uplink_both_ways`, under another working directory | It is started from a fixed directory, and a run in which it stopped does not count |
| On a starved host a source waited in the pause for a 204 ms load, and the watchdog's resume came 65 ms late: a pause of 320 ms | Random workload 26, at a load average of 130 | A wait in the pause must leave a quarter more of the budget; VMs ask the scheduler for short turns |
| A host that met a garbled chunk could report only "the peer closed the connection": the peer's answer to its closing overtook the reason | `Link.GoesDownOnAChunkThatDoesNotFitTheVm`, under ASan on a loaded machine | Report the reason, then close |
| The controller built with UBSan died at its first call: GCC 12 left `this` unset in a `.*` call inside a lambda. Its "may be used uninitialized" warning had been taken for noise | The sanitized drain of `scripts/test` | `std::invoke` |
| The runner's cleanup crashed on a node that had never been started, hiding why the run had failed | The same run | Wait only for a program that was started |
| A host got more VMs than slots: `CreateVm` on one controller raced the planner's attempt, or its rehoming after a fence. Only creations compared the host's booking key | The audit (`hosts_are_never_overbooked`), 2 of its first 7 seeds | The planner compares that key too, and writes it for the last slot (`control/placement/booking.h`) |
| `percent_done` fell between controllers, though the API said that it never falls; and a cancelled drain's fell on one controller, to the figure of the one that cancelled it | The audit (`progress_never_falls`), on every seed | A controller keeps what it has shown of a drain. Progress stays out of the store, so the API now promises this only for one run of one controller |
| A drain ran one migration more than `parallel` or `per_host`, for the few milliseconds between a claim and the record of `COMPLETED` | The audit (`drain_limits_hold`), 3 of 15 seeds | Such a migration still counts against its source; the simulator checks the limit too |
| A store member whose etcd hung while joining waited for ever, so long as the others had a leader. Two members had joined at once (the cause has a row below) | `MemberFaultsTest.WritesGoOnWithoutTheLeader`, five members, under ASan on a busy machine | A joiner starts over after 20 s, and doubles that each time |
| After a few failed starts for lack of memory, a VM stayed down for up to 32 s after the memory was back | The simulator, 8 of 19,357 seeds | The backoff stops at 2 s |
| An attempt held the right of way for ever, with rounds that only kept its rest from growing or with a round trip inflated by a paused peer, and starved every other VM of its host | The simulator, 3 of 19,357 seeds | Only rounds that reach a new low prolong a hold; the round trip that it allows for is capped |
| On a rate spoiled by packet loss, a nearly idle guest was throttled by 75% | The simulator, 1 of 19,357 seeds | A round counts as failed only once the right of way has been measured |
| With a budget of 10 ms, a grant waited behind another source's traffic to the same destination | The simulator, 1 of 19,357 seeds | A turn says how long a queue the destination's other attempts may make, and the reserve covers it |
| A VM whose devices regrew faster than the link carries kept the priority of initial state for ever, and starved every other VM of its host | The simulator, 1 of 3,907 seeds | An attempt that has sent its initial state four times over without catching up goes last |
| A restarted agent whose call reached a controller just before it lost power waited up to 16 s for an answer, with its VMs down | The simulator, 1 of 5,861 seeds | A long call sends a heartbeat every few seconds, which a restarted machine answers with a reset |
| A device that regrew faster than it loaded was never read dry, so it never had a load time and kept the first round from ending; the livelock ran to its deadline | The stall study | Estimate where such batches end, and count the first round as out once the link has nothing to carry |
| A guest that outwrote the link, with no throttle allowed, was excused for ever as waiting for the right of way | The stall study | Waiting is no excuse once rounds have failed with the link to themselves |
| A single device that regrew at every answer reset the stall detector each time, between its load report and the answer | The stall study | Reset only when the ledger is answered |
| A rest that only just fitted had outgrown the budget by the time of its turn, over a thousand times in a row, and the throttle never rose | The stall study | After repeated near misses, aim for half as much |
| Each short gap between regrowths was spent on an optional round, so the VM never paused | The stall study | No optional round in a gap, once one has been missed |
| With a legacy peer, a device that spoiled every pause cost its guest up to 225 of them | The stall study | Retries thin out after six undone pauses |
| The planner freed a slot when a placement's outcome was unknown, gave it to another VM, and then the first write landed | The simulator, 4 of 18,059 seeds | The slot is kept until the VM's record has moved on, which a rewrite forces |
| With a budget of 10 ms, a grant waited behind an attempt that had begun precopy a moment after the reserve was worked out | The simulator, 1 of 18,059 seeds | Attempts still in setup count too |
| Two store members that joined at once never served: each etcd waited, with no timeout, for the other's version, and a joiner was never given up on while another member had a leader | `WritesGoOnWithoutTheLeader` under ASan, at a load average of 140 | A silent member counts as ahead in line, and an etcd that does not serve in time is started again (`stuck_joiner_test.cc`) |
| Two store members that joined at once never served: each etcd waited, with no timeout, for the other's version, and a joiner was never given up on while another member had a leader | `WritesGoOnWithoutTheLeader` under ASan, at a load average of 140 | A silent member counts as ahead in line, and an etcd that has not made its log in time is started again (`stuck_joiner_test.cc`) |
| A channel that was never welcomed held its chunks for ever, while pings kept the link up | Reading `TcpPeers`; `GivesUpOnALinkWhoseLaterChannelIsNeverAnswered` then failed | Each channel has 5 s to be welcomed |
| The runner's `slow_link` could stop a busy link dead until it healed: a packet in the old queue was larger than the new token bucket | `faults.toml`, seed 14: a 6.2 s outage | Slowing a link gives it a new queue |
| `UpdateMigration` stored a request's unknown fields, adding to them with each call, so a VM's record could grow until the store refused its handover | Reading the API for what has no bound | Discard them, as the other calls do |
| A peer's explanation of an abort, up to 2 MiB, went into the VM's record, the migration's and the drain's. Four of them would make a drain too large to finish or cancel | Following an `Abort` frame to the store | Over 4 KiB, only the reason is kept |
| A VM whose process died at every start without saying why, as one does that the kernel kills for lack of memory, was started again at once for ever, with a store write each time | Reading `Custody::on_vm_exit` | From the second such death it backs off, as after any failed start |
| A checkpoint was deleted only when its VM's process was ended. A host that came back after a fence kept a copy of each of its old VMs on its disk for ever; so did one whose VM left, or was deleted, while it had no process | Reading who deletes each file | A host deletes the checkpoints of whatever its records no longer name |
| A migration whose start had an unknown outcome was missing from a lagging mirror, so its drain ran one more than its limit | The simulator, 1 of 18,027 seeds | The write that settles the doubt also reads the migration |
| A destination that shared no protocol version was dialled again until the deadline: 45 attempts in a minute, though its refusal said that retrying would not help | The independent legacy peer, posing as version 99 | `incompatible` is retried only while there is another destination |
| After a move or a recovery, `started_from` described the VM's previous process until the next heartbeat: "boot" for one that had migrated or replayed | The independent legacy peer's tests; the runbook, followed by hand | A report names its process's epoch, and an older one is not shown |
| `baton up` could choose a port of another local cluster that was starting or stopped | Twice, among twelve clusters at once, a program found its port taken (this cause is inferred) | A link in `/tmp/baton-ports-UID` claims each port for the cluster's life. A claim held only during `baton up` was not enough |
| A new drain said "waiting for a destination with room" before it had been planned, which the runbook answers with "add a host" | The README's "Try it", on a fresh Debian root | It blames nothing in its first second |
| A drain that waited on a 60 s load went on saying "about 2 s left" | The same | No estimate while a host waits on a load that has outlasted it |
| A failed migration's `percent_done` fell to 0 once 2,000 later ones had ended | `scripts/audit --peak 1000`, seed 301 | Its timeline is dropped then, but that figure stays until it expires |
| The turnstile's call to its own controller waited behind the crowd that it was pacing, so only 32 connections a second got in | `fleet.toml` | A private connection for that call, and first come, first served unless the line is long |
| A creation that took effect was answered NOT_FOUND, because the VM had been deleted before its outcome was known | The simulator, 1 of 18,098 seeds | The answer is the VM, as being deleted |
| A controller that created a record just as its watch went down kept it in its mirror for ever, if another erased it before the store was listed again: a deleted VM held its name and its slot, and could keep a drain from finishing | Reading the two ways into the mirror | A key that only an outcome brought is dropped if the watch passes it by |
| A pause budget that the round trip alone exceeds held its slots for the whole deadline, and then failed with `deadline` and the advice to allow a longer one | Reading why the simulator's seed 1729 waited for a slot | `pause_budget` at half time, once the distance has stood for an eighth of the deadline |
| The runner crashed if the whole store lost power while it was putting back one member's old disk | `scripts/audit`, seed 212 | That one disk, whose programs are dead and which is synced afterwards, keeps its power |
| Asio gave a new pidfd an event that it had collected for a descriptor just closed. The agent took a running VM for dead and stopped listening to it, so its writes and its migration waited for ever | `faults.toml`, seed 8, in the last pass over 20 seeds. The cause is inferred for that run, and `Launch.*` reproduces the same state | The agent polls the pidfd before it believes the event |
| One missed gap made a VM pause at the next without another round, with whatever fitted the budget. `drain`'s p99 pause went from 21 to 70-90 ms, and we first put that down to a busy machine | The comparison with the baseline, on a quiet machine | A gap is aimed for only once a fortieth of the deadline has passed since the first was missed |
| A host of little weight judged small pauses heavy by its own thin share, and padded for the right of way, which thinned everyone else's. It was suspected of `drain-2000`'s 1.85 times the floor | The same comparison. Fixing it did not mend that (baseline.md) | A pause is judged by the share that pauses get |
| OpenSSL freed its locks and tables at exit, while gRPC's threads, which nothing joins, could still be using it or ending. Any program with gRPC could crash as it stopped | LeakSanitizer in CI, once; then 40 of 210 runs of that test on a loaded machine | OpenSSL is told not to clean up at exit |
| A program that looked between the replacement of a key and of its certificate kept the old pair until it expired. It watched the files' latest time, and both had the same. Store members, hosts' links and the web page all did | `EtcdPicksUpAReplacedCertificate`, looped under load | Each file's inode, size and time are watched |
| A retry waited 7.7 s of its 10 s deadline behind a drain's 2,000 starts, which also held up the planner's own beats | `scripts/audit --peak`, seed 305 | Endings and retries are reviewed first, and a drain keeps only as many writes in flight as the store answers promptly |
| Attempts that were copying well were withdrawn, and began again, when a slow controller called their hosts unreachable | `drain-2000.toml` on a crowded machine | Hosts that are in touch are left to notice each other's death |
| VMs that arrived together were each admitted to the same free memory | Reading | The agent counts what it has promised and is yet untouched |
| Each drain of a host that was never undrained was kept for ever | Reading | An old drain goes once newer ones bar all its hosts |
| The runner could spare a disk from a power loss just after a plain crash, though it held unsynced writes | An independent review | Only a disk that is really being remounted or replaced is spared |
| `scripts/test` took any line in a sanitizer's file for a report. A device that dies with its VM while it is being checked for leaks leaves one | 2 of 312 sanitized drains, looped under load | Those lines are left out |
| The time kept for a grant's wait in a queue grows with the slack. On hollow hosts, whose grants meet no queue, it came to 190 ms, so a tenth of a drain's VMs had every pause undone until their deadline | `fleet.toml` at a quarter of its size | Hollow hosts keep no time for it |
| Past about 700 migrations a second the rate fell to a third: the planner's record of a completion lost to the source's release, and was sent again a dozen times while the watch lagged | `control-rate.toml` | The planner's write also reads the VM's record |
| The tests of link caps measured what the receiver read. Data that had waited behind a lost packet arrived at once, and a link of 50 Mbit/s seemed to carry 54.5 | `test_a_link_is_capped_each_way`, 4 of 50 runs | They count the segments that TCP knows to be delivered, against the same limits: 49.7 to 50.1 in 50 runs |
| When cores were short, a wait for one looked like a queue at the destination. Sources then served a dozen paths at once in 8 KiB chunks, which took more cores still | `drain-2000.toml` on 20 cores, and `strace` of one agent | Paths are compared by the kernel's round trip, three pings must agree, and paths that trickle are dropped again |
| After a watchdog's resume the source freed its device windows while the agent was still sending from them. The destination took the zeros for damage, and the attempt, already lost, was blamed on `checksum` | One log line in that run | They are freed once the agent has renounced the attempt |
| A line of the agent's log could wait for a disk while another VM was paused | Reading, after pauses on many hosts grew long at the same instant | Ordinary lines are written by another thread |
| A first rule for telling a foreign queue from our own let a light host claim that a crowd's queue was foreign, and so lengthen it | `Path.InACrowdRests...`, and a p99 pause of 172 ms on `fan-in` | Only a queue of twice the ceiling that stands for 4 s counts |
| In a cold start of 40,000 hosts, seven were called unreachable as the crowd ended, and a VM could not be created on one. A host whose call timed out could stay away for 28 s, and a crowd of new hosts bought stragglers no time. Both causes are inferred | `fleet.toml` | It stays away for 4 s at most, and any fast run of arrivals puts off accusations |
| A host waited for two heartbeats whatever silence it was told, so at 40,000 hosts it left a paused controller after 8 s and not 6 | The spread of takeover times in `fleet.toml` | The floor is a heartbeat and a quarter |
| Under about 15 Mbit/s one chunk takes longer than the ceiling allows, so a path rested as if in a crowd, and used a tenth of an empty link | `StarvedControlPlane.*`, whose links are 8 Mbit/s | A ping ahead of the chunk shows whether the delay is anybody else's |
| A source that was serving all its paths said that it had room even when its link was full, and 2,300 attempts between equal hosts were redirected | `fleet.toml` | It must also be sending well below its best rate |
| A link served attempts oldest first, so an easy VM with a 10 s deadline timed out behind a drain whose VMs had 120 s | `scripts/audit --peak 2000 --seed 701` | The earliest deadline goes first |
| The runner could not reach a guest whose host's and own names made its socket's path longer than 107 bytes, so it took a running VM for lost. A pause budget over the API's 10 minutes failed the run | Trying the extremes of each key | It connects through a descriptor of the folder, and asks for at most what the API takes |
| With three store members, a `destroy` and then an `empty_disk` took two disks, and the run hung until `limit_s`; so did destroying the only controller | The same | The second fault waits, and is counted as missed; a file that leaves no controller or no majority is invalid |
| Gaps of under a millisecond, too short to get a turn in, reset the stall detector, so the livelock ran to its deadline | The stall study, seed 706255 | A gap counts once it outlasts the shortest pause, or has held a pause |
| Final state too large for a destination slower than the source's link was never refused early, and could end as `deadline`, "waiting for the store or its turn" | `scripts/audit --lopsided`, seed 505; then a simulator test | At half time, go by the rate that the right of way measured, and report that rate |
| A store member whose handshakes took over 1 s could never rejoin: its survey, and then its join, gave up each connection and began another | ThreadSanitizer on a starved machine; `Joiner.JoinsThoughEveryHandshake*` | Only a broken connection is dropped, and the join's first call has 10 s |
| In a container, a host admitted VMs by the whole machine's memory | Reading the code | It reads its cgroups' limits too |
| A host whose call timed out in a takeover waited up to 4 s, might then call the paused controller for 10 s, or was redirected and waited again | `fleet.toml`, and a trace of every call at 20,000 hosts | It calls at once the controller that it called longest ago, which keeps it |
| An attempt that had overrun a pause before never aimed lower, so it kept just missing, with the right of way, and starved its host's other VM | The simulator, seed 50001231 | It aims lower too; and a hold ends after five rounds with no new low |
| A source that had not heard of a handover confirmed a write after the VM had been deleted and its name reused. The write was durable, but of a VM that no longer existed | 20 million simulated migrations, seed 61401431 | A deleted VM keeps its name until every old copy is gone |
| A drain never ended if a fence had just given its host a VM by a write that was answered late | The same, seed 60806370 | The drainer hears of the write under the VM's present owner |
| A migration that the store had delayed was aborted as `stalled` after two loads of a short storm | The same, four seeds; then 93407204 | A storm is watched for a quarter of the deadline, and an attempt for two fifths |
| A host got one VM too many: a creation of unknown outcome reached the store after its slot had been given away | 60 million more, seed 70021664 | The controller books under a new name after such a creation |
| The same: two calls that created one name shared one hold on a slot | Seed 71418912 | Each write has its own |
| The same: the write that booked a host's last slot overtook an earlier placement, so another controller saw a free slot | Seed 70501574 | A placement that writes no booking depends on the booking's revision |
| A host that was receiving took the queue that its answers met for its own, and sent at a tenth of its link | Seed 73406783 | Answers carry a time, and their own delay is left out |
| A device that kept regrowing, and kept catching up, had the first claim on half a link for good | Seed 70017952 | After sixteen times its initial state, it goes last |
| A VM of 26 KB waited five seconds behind 34 MB | 60 million more, seed 91707194 | What needs only a moment goes first |
| `served_again_s` left out hosts that were served over 10 s after a pause had ended: 30 s for a takeover of 94 | Tracing a starved takeover | A takeover lasts while its hosts keep arriving |
| The runner's checker did not see a hollow VM recover on another host after a fence, and faulted the drain that had finished | `odd-mixture.toml`, seed 2 | A recovery elsewhere counts as an arrival |
| The runner refused to destroy the only controller or one store member of two, and never replaced a member that the store waited for | Reading it against workloads.md | An operator replaces them when they are needed |
| A holder whose round waited for a device sent only padding, so its five rounds, counted in bytes, never passed | A third 60 million, seed 102309849 | They are counted in time |
| One wild estimate from a device hid its flood for the rest of the attempt, which starved its host's other VMs | Seed 100520802 | Only the latest estimate counts |
| A drain ran three migrations against a limit of two: one had landed before the write that started it was answered, and was counted nowhere | A fourth 60 million, seed 112513440 | Unanswered starts count for their source |
| The time in each answer changed the bytes that deployed peers are sent | The golden transcripts | It is sent only to a source that asks |
| A drain of their destinations withdrew two attempts that had 6 s to load and under 8 s left, so both missed their deadline | `scripts/audit --peak 2000 --seed 1512` | An attempt is withdrawn only if there is time to start again |
