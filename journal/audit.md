# The audit, and who checks the checkers

The runner's checker was written beside the service, so the two could share a misreading. The audit's rules were written
from the documents, before its author had seen either. It borrows only the machinery that starts and strikes a fleet.
[The checks' page](../tools/promise_check/README.md) has the rules and their results.

## What it found

No run of the real programs broke any of the six promises. Three smaller ones broke, all in the controller, and each
needs what no workload does: creating VMs during migrations, comparing controllers, or polling a capped drain.

| Seeds | Programs | Broken |
| --- | --- | --- |
| 1 to 7 | As found | Overbooking on 2 seeds; progress fell on all 7 |
| 11 to 18 | Those fixed | A drain's limit on 3 seeds |
| 21 to 32 | That fixed | Nothing |
| 101 to 120 | A later commit | Nothing |

For overbooking, the plain fix is for every placement to write the host's booking key. It was not built: writes of one
key go one after another, which would slow the opening of 2,000 attempts. The planner compares the key, and writes it
only for the last slot. The simulator never met this race in 67,000 migrations; a test in `tests/control` does.

## Where the audit was wrong

- It wanted `percent_done` never to fall across controllers, as `api.proto` then said. That would need progress in the
  store, which the design forbids. **The promise was narrowed, not kept**; so was the rule, which then still found a bug.
- It took the bare name that a repeated `DeleteVm` returns for a VM whose epoch had fallen to 0.
- It timed a deadline from a moment that a cut-off source could not know. It now allows just the delay that it saw.

## Can it fail?

Besides the doctored records, it was run once, for 40 s, on each of four builds from `tests/mutants`.

| The bug | Violations |
| --- | --- |
| Accepts stale answers | 133 of `latest_request_answered`, 56 of `declared_state_loaded` |
| Skips the second gate check | 71 of `declared_state_loaded` |
| Drops a dirty page, unnoticed | 349 of `state_matches_the_reference`, 54 of `slots_are_linearizable`, and more |
| Resumes on a timeout after the grant | 2 of `one_copy_runs`, and more |

## Checks that their authors had replaced

| Change | Verdict |
| --- | --- |
| Simulator: any reason is excused at the deadline, during a fault of the control plane | Too wide. Now only `peer_lost` |
| Simulator: `no_capacity` is excused while any drain bars any host | Too wide. Now only if it bars that destination |
| Simulator: a repeat's refusal does not rule out the first try | Sound. Each accepted call must now have its receipt, too |
| Simulator: far hosts get sites; a slow link lasts until its backlog has left; undrains wait, and follow a fence | Sound: each keeps the scenario to the contract |
| Runner: a fence may finish a drain; `destroy` excuses until the fence | Sound |
| Runner: a hollow VM may leave a drained host at any later time | Too wide. Now only by a migration that was under way |
| Runner: a migration that never left the queue has no deadline | Sound, but on the service's word alone. Now on the hosts' too |
| Runner: the store's disks are in memory if power may be lost | Unsynced writes were still dropped, but syncs were nearly free. Taken back |
| Store: an expired certificate, not a lack of descriptors, denies new connections | Sound: the test fails without the fix that it guards |

## The second audit

Another reader, who had written neither the service nor the first audit, compared its rules with the documents. A service
that refused every migration would have passed them, and so would one whose dead agent stretched a pause before the
grant, since any fault on a migration's own hosts excused it. Six rules were added, and `--peak`.

| Seeds | Programs | Broken |
| --- | --- | --- |
| 201 | As found | Nothing |
| 301 (1,000 at once), 302 (1,932) | As found | A failed migration's `percent_done` fell to 0, on both |
| 202 to 210; 301, 303 (1,999) | That fixed | Nothing |
| 211 to 219, 221 to 226; 304 (1,966) | `001c94f` | Nothing. Seed 212 first crashed the runner ([bugs.md](bugs.md)); its second run did not meet that race |
| 305 (1,979) | `001c94f` | One easy migration missed its 10 s deadline. The rule is unchanged |

That migration's second attempt was opened 7.7 s after its first was withdrawn, as the last of a drain's 2,000 were. A retry
had no precedence over starts whose deadlines had not begun; [now it has](a-slow-control-plane.md).

On seed 302, the 5,745 pauses that no fault touched had a p99 of 71 ms and a longest of 257 ms, on a busy machine.

| Change | Verdict |
| --- | --- |
| Audit: `percent_done` only on one run of one controller | Weaker, and says so; the design keeps progress out of the store. That it is 100 only when done is now checked on all |
| Audit: a source that hears late may overrun the deadline | Sound, but any fault of the store also earned it. Now only one of that source or of a controller. It was needed in 1 of 11,285 switchovers |
| Audit: a VM with no host has no epoch | Too wide. Now only in an answer to `DeleteVm`, whose repeats must not be refused either |
| Study: schedules that luck could end are no livelocks | Too wide: it hid 4 misses, enough to cross the target. Now only if they complete ([stall-detector](stall-detector.md)) |
| Simulator: an easy VM may wait while its last destination is full | Too wide. Now only if no other host has room. Reading that seed also found a bug |
| Simulator: a dead controller resets a stream when it is written to | Sound: one without power still says nothing |
| Simulator: orphaned writes, barer listings, neighbours; checks of slots, limits and receipts | Stricter |
| Runner: slowing a link gives it a new queue | Sound: it drops what was queued, and the link then has the rate that was asked for |
| Store: the power-loss test retries its unmount | Sound: the disk is already shut down, so nothing more is flushed |
| Transport: the test rig gives channels a minute | Sound: that timeout has a test of its own |
| Command line: `started_from` may take a heartbeat | Sound, and documented |
| Command line: paging is tested on the audit trail | It no longer noticed a page listed twice. It now checks the order |

## An independent review

By a reader who wrote none of these changes.

| Change | At least as strict? |
| --- | --- |
| Runner: a power loss spares a disk that is being put back (45bd82a) | **Not quite.** It is sound while a disk is remounted or replaced, since its node is dead and the result is synced. But a plain crash took the same lock for a moment, while its unsynced writes were still in the cache. Now it takes none |
| Simulator: a listing does not show a key that came and went (4d79587) | Yes. It only takes news away, and the real mirror, too, erases only keys that it knew |
| Audit: six new rules, `per_rack`, repeats of `DeleteVm`, a VM with no host (ad3b8c6) | Yes. Each adds cases or narrows an excuse. The doctored late switchover is as late as it was, and the cap on guests' calls does not bind in an ordinary run. `per_rack` now binds in some drains where `parallel` would have, so that limit is reached less often |
| Audit: a source that hears late (313bc71) | Yes. Each fault that earns the allowance now did before |
| Command line: paging checks the order (313bc71) | Yes. It adds to the count, which is kept |

## The third audit

By a reader who wrote none of the service, the earlier audits or the changes below (ffe76cf to 8086fe8).

| Change | At least as strict? |
| --- | --- |
| Simulator: the bound on progress allows for loads (7ae36f4) | Yes, wherever the old bound could be kept with a second to spare. Only a VM with over 5 s of loads that cannot overlap gets longer. That time comes from its spec and its declarations, not from what the service did with them, and a new attempt starts it again. Tests show both bounds failing |
| Runner: which disks a power loss spares (531be45) | Yes, stricter. A plain crash takes no lock now, and the two faults that do have already dropped or replaced all that was unsynced |
| Timed tests run alone (fb0e4ec) | The limits, workloads and seeds are the same, and the two selections make up the whole suite. They lose the chance load of other tests, so only `--peak` and the larger workloads now hold pauses to their budget on a busy machine |
| ThreadSanitizer: `libabsl_cord_internal.so`; a server call's counts; `absl::Mutex` (eee382a, 3ab9631, 42cebb8) | Yes. The first ignores only that library's own calls. The others mark orderings that are real, each on its own object |
| ThreadSanitizer: the count in a `Status` (42cebb8) | **No.** One lock for all of them ordered any two threads that had each dropped an error. Now the lock goes by the message's address. There was no report in the 109 tests of the API and the command line, or in three drains |
| Sanitized drains: two lines of a leak check that was cut short are no report (472e9a2) | Yes. Any other line in the file still fails it |
| Hollow links: the tests dial again (cad46c4) | **No.** With each host's first dial thrown away, a test that uses one still passed. Now every dial must arrive, however late, and it fails |
| Runner: a link's rate is measured in delivered segments (2b088ea) | Yes. The limits and times are the same, and it reads the right field. It takes each segment for a full one, which holds for a sender that always has more |
| Store: each test counts as four of CTest's jobs (cb7cab0) | Yes. No test changed |
| Controller: a large drain's VMs are on 40 hosts (2b868a8) | Yes. The limits are the same, and both tests are new |
| Scheduler: the test's link lets a path rest | Yes. It follows the new interface; no expectation changed |
| Runner: episodes leave the timeline; `choices` for `bisect` (cb0b5aa) | Yes. Only imports and first comments differ, and the draws are the same. `tools/audit` was not touched |

Two new behaviours had no check on real processes. All of the audit's links were equal, so it never saw a drain take an
attempt back from a slow destination: `--lopsided` does, 9 to 44 times a run. And nothing looked at priorities:
`haste_is_given_back` does. A VM built to keep its priority after an undone pause broke it twice in 30 s. It excuses a
second either side of each pause, so an agent whose host pauses VMs all the time is judged only when that stops.

**`--lopsided` was wrong at first.** Seed 505 broke `everything_settles` and `nothing_is_left_at_the_end` with a migration
that was 85 s old and had been given 120, since the last look waits only 60. Its operators now give 50; no rule changed.
That VM's final state took 280 ms of a 60 Mbit/s link, which is too near the budget to pause and too near to be refused
early, so it was still seeking the right of way. Nothing promises otherwise.
Someone else checked that change, and accepted it.

**So was `reasons_are_true`.** On seed 624 it found no cause for five failures that said "host east-0 was fenced". That host
had been destroyed 2 s earlier. But only a watch had shown those migrations by then, and the rule looked for faults from the
first call that showed them, 15 s after they had ended. It now looks back from the report if that came first, and is
otherwise unchanged. The same record was judged again; the seed was not rerun.

| Seeds | Programs | Broken |
| --- | --- | --- |
| 501 (lopsided) | 42cebb8 | Nothing |
| 504, 508; 503, 505, 507 (lopsided); 506 (295 at once) | Up to bb61db3 | Nothing but the audit's own mistake on 505. Its second run, with the shorter deadline, passed |
| 611 to 616; 621 to 624 (lopsided); 305 and 601 to 603 (1,997 to 2,000 at once) | 8086fe8 | Nothing but the audit's own mistake on 624 |

Three new workloads in `workloads/shapes` put faults where the new behaviour is: `lopsided-faults`, `heavy-stop-faults` and
`unheard-hosts`. Each passed on seeds 1 to 3, and on 11 and 12 with 8086fe8.

In the runs at peak, whose hosts' links are all equal, 1, 16 and 1 attempts were taken back (seeds 305, 601 and 602). Faults
slow some links there; whether each case was worth it was not checked.

## The fourth audit

Of 0bbe598, by a reader who wrote none of it. Its one change to the service gives long paths larger windows, and serves more
of them at once. It touches neither the gate, custody nor the timer that undoes a pause, and a window with the right of way is
computed as before. So it can cost time, and lengthen the queue on a long path, but no way was found for it to break a promise.
The audit has no long paths; the simulator has.

| Run on 0bbe598 | Broken |
| --- | --- |
| 701 (2,000 at once; 78 faults, 7,848 moves) | **`easy_migrations_complete`, 2 of 6,559.** No other rule |
| 711, 712; 721 (lopsided); together 195 faults and 1,151 moves | Nothing |
| The simulator, seeds 41000000 to 41003571: 223,908 migrations | Nothing |

Those two migrations had 10 s each, and were last in line on their sources' links, behind 23 and 29 VMs of a drain that
had 120 s and needed 15. A link served the oldest first, whatever its deadline. Both failed on time and with a true reason,
but both could have completed, so the service was at fault and the rule is unchanged.
Now the earliest deadline goes first. `CrowdedLink.*` shows the same failure in the simulator without that. With it, the same
four audits (6,487 easy migrations on seed 701) and the same seeds of the simulator broke nothing. The auditor wrote that fix, and
we reviewed it, as we did the auditor's version of the change below.

**A write that its client did not live to record.** On 52 machines, slot 13 of `vm-18` read a value that no `write` had
recorded, which was flagged as promise 6. The test was wrong. The guest took 26 inputs before its machine lost power, and the
client had recorded 25. Its generator, run again from the seed, gives all 26, and the last is that slot and that value.

| Change | At least as strict? |
| --- | --- |
| Runner: a share's client records each write as unconfirmed before it calls (0bbe598) | **Not quite.** A write that the guest had refused was excused if it appeared all the same. And one that was cut short after the VM had left and come back was still flagged. Now each try is announced, each refusal is recorded, and the merge adds only a write that had no outcome. The checker is unchanged. `tests/workloads/test_merge.py` has both cases, and the first version fails them |

## The fifth audit

By a second reader, who wrote none of the service, nor the two changes that are judged here.

### A want of room, in the simulator's checker (5bba05c)

**The old checker was wrong.** Counting owners and destinations from the four traces:

| Seed | When it was faulted |
| --- | --- |
| 60015233, 60703117 | One other host was drained, and the third had both of its slots taken for the whole 6 s |
| 61100000 | All three other hosts were drained when it was refused. One was undrained 11 ms later, during the cleanup |
| 61715699 | Both others were drained when its attempt was withdrawn. An undrain reached the store 17 ms before the refusal did |

| Rule | At least as strict? |
| --- | --- |
| Progress | Yes. A controller built to go on waiting although another host has room fails 2 of 291 seeds |
| `no_capacity` | As strict as before, **but both were too wide**: a drained destination excused it even if another host had room. A controller built to give up then passed seed 601. Now the excuse needs no room anywhere within 250 ms of the refusal, and that seed fails it. The real controller passed 167,329 migrations |

`WantOfRoom.*` shows both rules failing when there is room. The second still catches that bug on only 1 seed of 944, since any
fault, anywhere, excuses `no_capacity`.

### Destroying a controller or a store member, in the runner

**Too wide.** Only losing the disks of a majority makes a file invalid, yet it refused to destroy the only controller, any
controller repeatedly, or one member of two. And after a `destroy`, a fault that wanted another of three disks never struck. Sparing
the majority is sound, and is kept. Now an operator replaces what was destroyed, but only once the rest cannot do without it.

That also changes a run that used to fail: destroy one member of three, then kill another. The store waits for every member,
as [src/store/README.md](../src/store/README.md#the-store) says, and the drain ran out its `limit_s`. The service is unchanged: it needs that operator.

### Names and last slots

No audit had used a name twice, or raced for one. `--contested` does, and gives each bearer of a name its own in the record,
so that every rule judges it. Programs built to free a name while an old copy remains **passed its first version**. With
agents killed during cleanup, they break `a_freed_name_has_no_copy` 6 times in 87. No such build was tried for the overbooking races.

| Run, on ca68bf1 unless it says | Broken |
| --- | --- |
| 821, 822 (contested), on 95cfc63 | **`easy_migrations_complete`, once, on 821** |
| 801, 802; 811 to 814 (contested, first version); 815, 816 (contested) | Nothing |
| `workloads/shapes`: `lost-control`, `last-slots` | Nothing |
| The same two on seed 2, and 823 (contested), on 95cfc63 | Nothing |
| `odd-mixture` on seed 2, on 95cfc63 | The runner's own checker was wrong ([bugs.md](bugs.md)). The same history was judged again |
| `odd-mixture`, with 20,000 moves an hour | **At least ten moves missed their deadline** |

The last file asked for several times what its racks' uplinks carry, and now asks for 2,000, which passes. But 57 of its 105 attempts
crossed an uplink although their own rack had room, since placement did not yet prefer that.

On 821 an easy VM lost its destination to a drain, and failed as `incompatible` when drains had barred all three other hosts
with its device. That was true, and the rule knew only `no_capacity` for it. It now accepts `incompatible` if the record shows
each such host drained or destroyed, and not otherwise. The same record was judged again; the seed was not rerun.

The fifth audit's own four changes to checks (aeec721, e6dc816, 5402121 and 56043d8) were read by someone who wrote none
of them, and stand. The one excuse among them is for `incompatible` while every other host with the VM's devices is
drained. That is the answer that a drain of all such hosts must give, so the service is right to give it.

## The sixth audit

By a reader who wrote none of the service, the rules or the fix below. No rule was changed.

| Programs | Seeds | Broken |
| --- | --- | --- |
| 2724b8d | 1501 (peak). 1502 was stopped as it started up, since the programs were about to change | Nothing |
| 92209e0 | 1511 to 1513 (peak) | **`easy_migrations_complete`, 2 of 6,470, on 1512** |
| 53a34fe | 1512, 1521, 1522 (peak); 1531 to 1534; 1541 to 1543 (contested); 1551 to 1553 (lopsided) | Nothing |

Both VMs had 10 s, and a device that loads for 6. A drain barred their destinations, so their attempts were withdrawn, and a
retry loads from nothing. One was withdrawn after 4.4 s, too late for any retry. The other, after 2.7 s, had 1.3 s to spare, and
the service spent 1.4: 0.7 until the retry was opened, behind about 690 of the drain's starts; 0.5 on setup; and 0.2 to send
that device's state. Both failed on time and stayed where they were, but left alone, either had time to complete.

Now such an attempt goes on, and the drain moves its VM afterwards. That weakens a drain's bar, which
[The checks' page](../tools/promise_check/README.md) now says; `drained_hosts_are_barred` had always allowed an attempt that was already open.
The retry's delay is unchanged.

**That 1512 then passed shows little**: a seed does not fix the timing, and in that run no VM landed late on a drained host.
On 1521 and 1522, 14 did, up to 11 s after the bar, and no rule broke. `MigrationTest.OneThatHasNoTimeToStartAgainLandsAndIsMovedOn`
has the case itself.

## Operators' and machines' mistakes

By a reader who wrote none of the work on promise 7, on real processes, starting from fe0f593. Each fault below has a test
in `tests/incidents`, except the upgrade, which needs the old programs; `RestartedSource.KnowsAProcessWithoutIdsByItsEpoch`
has its rule.

| Mistake | What broke |
| --- | --- |
| Restore a backup from before a machine was replaced, and fence it again as the runbook says | The replacement's VM ran twice, and a read returned the older value. The simulator found this at the same time |
| Fence a live host that holds an unrecorded VM | Its only copy was ended. The same commit fixed this |
| Restore a backup from before a VM was deleted and created again on its host | The old record could not be deleted, so the VM could never be adopted |
| Roll the store back while every agent is down and nothing has moved | An idle VM never rewrote its journal, so a crash would have lost a confirmed write |
| Stop one VM's process, and restart its agent and the controller | Its host reported nothing, a VM on another host stayed down, and the advice was to fence the healthy host |
| Lose the store, or rename the host; later wipe `/run` | The new record had a new lock id, and the VM ran twice |
| Give an agent another host's run directory | It adopted that host's VM, and listed it as unrecorded, to be ended |
| Restart an agent whose data directory is read-only | It exited, so writes waited and the host could not be drained |
| Restart one store member with only itself in `--members` | It founded a second store, and the controller took that for a rollback |
| Found a store from two old disks, and then mount the good one | The good copy was deleted for its lower term. Now it is kept, but only until the store has as many entries |
| Two controllers of one name | Each logged about 3,500 changes of planner in an 18 s trial, and a drain of 0.3 s was said to take 2 ms |
| Upgrade from d48674e, controllers first | VMs that an old agent started meanwhile had no id, and their writes hung once it was upgraded. Either order loses the bars of old drains, as [upgrading.md](../docs/upgrading.md#upgrading) now says |

These held:

- 24 restores and unannounced rollbacks in two runs, several to the same backup, while four VMs migrated and took writes,
  with a host frozen or programs restarted at random. No read was stale, no VM was restarted, and each ended with one copy.
- Backups that are empty, truncated or another cluster's; a second restore; `cluster create` on a live cluster.
- `migrate` and `drain` exit with 3, not 0, when a restore takes away what they wait for.
- Hosts that swap addresses, change racks, share a data directory, or are renamed or moved to another cluster with VMs alive.
- A full run directory and data directory, and a run directory that is wiped under a live agent.
- Fencing the live source, or the live destination, of a migration in precopy.
- Upgrading the hosts first, or the store's members one at a time.

Not tried: revocation and clocks beyond their own tests, a store of five, and any of this on more than three hosts.

## The seventh audit

By a reader who wrote none of the service, nor any of the changes judged here: those to existing checks since d48674e.

| Change | At least as strict? |
| --- | --- |
| Simulator: a pause is late from when the source first heard, if a controller started or took over before that | Weaker, by at most the time until the source heard, and documented. Without wall clocks nobody can know how long no controller ran. It is a little wider than that needs, since any controller's start earns it |
| Runner: `t_started` is the report's time less the migration's length, or its first sighting if earlier | Yes. The old one read a controller's wall clock, which may now be wrong. It can be late only by a watch's delay |
| Runner: faults excuse a bounded delay; arrivals need a switchover, and restarts a crash | Stricter. The one new excuse needs a hung device and a second try |
| `FINISHED` became `INCOMPLETE` in three tests, the simulator and the audit | Stricter: a `FINISHED` drain may no longer list blockers |
| `AnOldDrainIsForgotten...`; the undrain's JSON is checked only for `hosts` | Yes. A newer drain must no longer replace an older one's cordon, and the answer only gained fields |
| Simulator: `COMPLETED` with no attempt | Yes. It needs a recorded failed start and a real run on the destination. The documents did not say that this can happen; now they do |
| `script.cc` sets `running_run`; `rogue_host.py` answers a challenge | Yes. Both follow the protocol, and no assertion changed |
| `OfEqualLogsExactlyOneFounds` has logs that are not empty | Yes. Empty disks must now found nothing, which a new test checks |
| `ACreationThatReachesTheStoreLate...` has other latencies | Yes. It still fails when the fix that it guards is taken out |
| One seed in ten makes mistakes with the store | Yes. A campaign counts only the other seeds' migrations, so it checks as many as before |
| In those seeds, no clone runs for a host that the store has no record of | Weaker, but such a store cannot tell the two apart. [limits.md](../docs/limits.md) says so |
| Nor is a backup with a fenced host put back unannounced | **Too wide.** Only a host that has returned since is undecidable. Now only that is left out |
| Their operator fences only the run that it was shown | Yes. Before, it could fence a live machine, which no system survives |
| `EachHostsWeightIs...` became `SharesWhatARackSends...` | Yes. It checks the same 4 to 1, on what hosts are now told |
| `path_test.cc`: wider bounds, and longer to settle | **No.** The old bound on a queue at 1 Gbit/s and above, the old tolerance on equal parts, and the old times for a crowd and a slow link are back, and hold. One stays weaker: the last of eight paths to join has 0.159 of the link in its first second, where 0.155 was the limit, and 0.121 in the next |
| `path_test.cc`: a path whose delay grows by 80 ms was no longer tested | **No, and it failed**: 0.78 of the link, against 0.8. The longer route was taken for a queue for ever, and drained before every probe. The test is back, and a long, steady delay now counts as distance |
| `ReservationsTakeTurns...`: the holder sends 98% of the rack, not half | Yes. What a holder leaves unused now goes back to the others on purpose, which a new test checks |
| `SharedNetwork`: a migration gets 15 s, not 8, to blame other traffic | Weaker. A queue that was there before the first ping takes six probes to tell from distance, as [time-left](time-left.md) says |
| Tests skip if `baton-delay` fails to start | **No.** A bug in our own program would have been a skip. Now only `iptables` failing is one |
| Audit: `device` is a true reason after any fault of its hosts | Narrowed: another VM's hung device is no cause |

### What the new rules found

The machine's load average was 55 to 185 on 32 cores throughout.

**A VM ran twice, and the second copy had lost every write** (`--restores`, seed 2011). The store had been created again, and was
then rolled back to before that VM was adopted. It so listed an unrecorded copy on a host that the VM had since left, and that
host was frozen and could not correct it. `AdoptVm` believed the list, and the host later started the VM from its empty journal.
Now a copy is adopted only if its host has reported since the store could last have been replaced. The simulator's operator adopts
only copies that exist, and only at the end, so it could not find this.

**Another ran twice** (`--restores --tenants`, seed 2019). The store was created again in the middle of a handover. The source
reported its paused copy first, and the new store had never heard of the destination, so every host seemed to have reported.
`AdoptVm` then resumed that copy. It now gives hosts 30 s to call. A destination that is away for longer is still unknown to such a
store, which [limits.md](../docs/limits.md) says. The same run rightly left another such copy listed; the audit's operator now ends it.

**A pause that was undone before its devices had quiesced recorded an old digest** (the second run of seed 2011). The state was
right. The VM's process now takes the digest once they have answered, and the rule is excused only if that VM's device hangs.

**A rack sent up to 1.51 times its cap** (`--capped`, seed 2003). A restarted host stayed at another controller, as it may for 10 s,
and each controller handed out the whole cap. Now each sets aside an equal part for every host that is not attached to it. Reading
that code also showed that a host whose controller failed had no part of its drain's cap, and so no cap, until the planner was heard from.
`AllocatorTest` has both, and each test fails without its fix.

The audit was wrong three times; the first two records were judged again, not rerun.

- It took an attempt's number to be unique, but a store that has lost records gives it out again (seed 2002).
- It wanted a migration that a restore ends as `COMPLETED` to be the one that had moved the VM. Promise 4 asks only that the
  destination runs it, and a restored store cannot know more (seed 2005).
- Its operator took a refused repeat of `CreateVm` to mean that no VM was made, which [api.md](../docs/api.md) denies (seed 2001,
  where the rules crashed). It now repeats the call until it is accepted.

Seed 2023 first crashed the runner, which tried to hang a device of a VM that its workload did not describe.

| Seeds, on the programs of the moment | Broken |
| --- | --- |
| 2001, 2022; 2004, 2015, 2028 (tenants); 2008, 2023 (contested); 2009 (lopsided, tenants); 2014 (200 at once) | Nothing |
| Capped: 2003 and 2006 as found; 2003, 2010, 2020, 2024, 2026 and 2027 after the fix | **`caps_hold` on 2003, before the fix** |
| Restores: 2002, 2005, 2011 to 2013, 2016 to 2018, 2021; with tenants, 2007, 2019 and 2025 | **2011, twice, and 2019**, as above. After its fix, 2019 passed |

A seed does not fix the timing, so such a pass shows little; each fix has a test of its own. That two of twelve seeds ran a VM
twice suggests that `--restores` has more to find. Nothing was run at 2,000 migrations at once.

## After transfers learned to resume

Sixteen runs at 617b9e3, with seeds 73101 to 73108 and 73201 to 73208 and every option, had 1,480 faults and 4,634 moves. Twelve passed.

| Seed | What broke | State |
| --- | --- | --- |
| 73203, `--restores` | A restore lost a VM's creation. The client's retry booted it again before its host had reported the first | Mended: no VM is created until every host has reported. The audit's reference also misaligned its digests after that error, and still would |
| 73104, `--capped` | A host sent 1.31 times its cap in the quarter of a second after it was set | Open |
| 73204, `--capped`; 73208, `--peak 200` | A destination's VMs kept real-time priority for about 3 s after their host was unfrozen | Open, and not traced |

Eight more runs with `--restores` followed that fix, 73203 among them. Seven passed. In 73313 a VM ended as two paused copies,
both given up and both listed as unrecorded, waiting for an operator to adopt one. Nothing was lost or ran twice. We have not traced
why its record was missing.

## After the census was replaced

Two readers who had written none of the code tried it on real processes. The first attacked restores, cordons, revocation and
the bounds on callers; [restoring-the-store.md](restoring-the-store.md#what-an-independent-reader-found) has its sixteen findings.
The second came after those were mended, at 979da10. It ran the audit on seeds 88101 to 88106, three of them with `--restores`
and one contested, with 608 faults. With a script of its own it made 29 restores and 9 rollbacks during 103 partitions, and
recovered 44 VMs under load. In 5,773 moves and 187,332 confirmed writes no rule broke, and the longest pause that no fault touched was 136 ms.

| It found | State |
| --- | --- |
| **Baton's advice destroyed the newest copy.** It called any paused copy of another lineage older than the journal, and said to end it. This came of our fix for the opposite case | It now says that it cannot tell, and to adopt the copy, since that can be undone |
| The rule for promise 4 excused, after a restore, any VM that had ever run on the destination. It missed 57 of 185 doctored completions | The VM must have been there since the migration was first seen. It misses none |
| A migration that ended after the backup can be reported differently after the restore | Stated in the runbook. The store that knew better is gone |
| A drain counts a leftover paused copy as a blocked VM. `vm delete` waits for an absent host that was only asked to receive the VM | Open |

A third reader checked every test that had been changed along the way, and found five that were weaker than their reasons called
for. In one, the simulator asked the controllers' own rule which rollbacks could be noticed, so it could never have drawn one that the rule
missed. In another, its operator could have rescued a cluster in which no majority ever formed. All five were narrowed, and the system passed them.
