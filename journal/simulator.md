# The deterministic simulator

**The problem.** A handover lasts about a millisecond, and real fault runs get through a few migrations a second. The Spin
models cover the rules, but not the code, nor the controllers, the link scheduler or time.

**Choices.**

- *The whole agent and the whole controller, not only the state machines.* Of the bugs that it found (`bugs.md`), none was
  in the handover rules, which Spin had checked. They were in the read barrier, in placement racing a drain, in backoffs,
  and in the scheduler starving one VM for another.
- *VMs without bytes.* Each chunk carries a token, and the tokens of adjacent parts of a stream add up to that of the whole.
  So one sum shows a lost, repeated or corrupted chunk at any size. My first idea for dirty pages, a prefix of the hot set,
  fails on paper: every rewritten page is then passed over, and a guest that outwrites its link still converges. The model
  counts what random writes touch on average instead.
- *Aimed faults.* In an early run of 105,828 migrations, 7,977 faults struck within 5 ms of a handover's start. That run had
  4,039 attempts in doubt, and 225 times a source rightly resumed after its destination had run and died.
- *Some storms spare the hosts.* At first 86% of migrations met a fault of their own hosts, which excuses nearly anything.
  With storms of the control plane alone, and a shorter aftermath, it is 67%.
- *Demand speed, not only an end.* "Every migration finishes" passed while attempts sat idle until their deadline, since an
  earlier fault excused the failure. "An easy VM takes at most 6 calm seconds" found three kinds of starvation.

**Result.** At commit 461fbc7, seeds 1 to 18,098 passed: 1,114,590 migrations, of which 1,000,036 met a fault and 747,021 a
fault of their own hosts. The five earlier runs of a million had 4, 13, 6, 1 and 3 failing seeds; all but the first began at seed 1,
so the last run is not a fresh sample.

**Cost.** About 1.5 ms of CPU and 650 events for each migration; 1,000,000 take 26 CPU minutes.

**Checks and fleets of mine that were wrong.**

- A repeated call that is refused may still take effect by its first try. The check now covers first tries, and the API's
  comment says so. Storing refusals would close the gap, at a write for each.
- `no_capacity` is right while a drain bars the other hosts, and a fenced host's VMs wait for the same reason. A migration
  that times out while a controller is cut off may give its last attempt's reason.
- Hosts 20 ms apart claimed one site, and crawled at 400 to 700 KB/s. The fleets now name their sites, but an operator can
  make the same mistake.
- An easy VM was called stuck while it waited for the one slot that it could use.
- Seed 20000351, at 001c94f, broke the 6 s bound. Its three devices regrew one after another, each as an acknowledgment
  was in flight or a pause began, so its loads of 547 ms could not overlap; it completed after 7.0 s. The bound is now the
  larger of 6 s and 1 s more than the time for which the attempt's declared batches keep any device loading, by the VM's
  spec alone. For a VM with under 5 s of that, nothing changed. `BoundOnProgress.*` shows both bounds failing.
- A slow link counted as healed while bytes queued at the slow rate were still leaving.

**How blind is it?** Ten further deliberate bugs, each given 20,000 migrations, and the survivors marked * 100,000:

| Bug | Caught |
| --- | --- |
| Pausing before the record is armed; releasing before the process is gone; a destination ignoring a legacy source's regrowth | within 5 seeds |
| No comparison of digests by the agent; no reserve for the grant | seeds 112 and 165 |
| An append that ignores the epoch* | not at first; at seed 451 once a fault was added that orphans a dying process's writes |
| No check of the destination's run*; no check of the host's run on a change* | no |
| Closing without a renounce; no wait between rounds in the scheduler | no |

Each of the last four seems to have a second guard: the record's revision, the process renouncing when it loses its agent,
the source waiting for a round to land. I have not proved that. Because merely dropping the check of the destination's run
does no harm here, the mutant for "an attempt survives its destination's restart" has the new run claim the attempt.

**Open.** No reserve can cover a queue that a third host starts at a shared uplink, so budgets below about 20 ms rest on
a quiet network; on a host with other attempts they end as `pause_budget`.

## A million is too few

One million on 8086fe8 passed, and the next had one failing seed. We had guessed its cause only in part: the heavy
writer did keep the right of way, but because of a slip in arithmetic that made its search for a shorter pause a no-op.
A failure in one run of two suggested more beneath, and a million costs 26 CPU minutes. So we ran far more, each time on
new seeds, and mended what each run found before the next. [bugs.md](bugs.md) has each.

| Commit | Migrations with a fault | Failing seeds | What they were |
| --- | --- | --- | --- |
| 27bb269 | 20 million | 10 | A write confirmed for a deleted VM; a drain that never ended; four wrong `stalled`; four faults of the checker |
| About 175dea2 | 60 million | 10 | Eight overbooked hosts, by three different races; two easy VMs starved |
| ca68bf1 | 60 million | 2 | One more wrong `stalled`; one more starved VM |
| 733e7e1 | 60 million | 3 | Two more ways to starve a VM, one of them through our first fix; one fault of the checker |
| 11a2645 | 60 million | 1 | A drain one over its limit |
| 2724b8d | 40 million | 0 | |
| 92209e0 and 53a34fe, each one small fix later | 20 million each | 0 | |

None was in the gate or the handover. The last run, on seeds from 140000000, is a fresh sample of the finished code; but
at the earlier rates, a rarer fault may well remain. Three things we learned:

- **One symptom may have several causes.** After the first race for a slot was mended, two of the eight seeds still
  failed, each in its own way. Replay every seed.
- **A seed that passes after a change proves little**, since any change in timing sends it down another path. Where we
  could, we checked that the trace was the same up to the failure; and each fix has a directed test, which we saw fail
  without it. Three of those tests first passed on the old code, and had to be rewritten.
- **We nearly excused a real fault.** The wrong `stalled` looked like storms that no service could tell from a livelock,
  and we had written the checker's exception. It did not cover two of the seeds. Their traces showed aborts after 1.3 s
  of storm, so we mended the system and dropped the exception.

The checker's own faults were both about a drain that leaves a VM nowhere to go. It called the VM stuck while it waited
for the one slot left, and it faulted a true `no_capacity` because an undrain landed during the cleanup
([second reading](audit.md)).

## After identity, restores and the new transport

Cluster identity, restores, takeover proofs and the new transport had each passed short campaigns. Together they failed.
Any change sends a seed down another path, so each seed below fails only on the code of its day; each fix has a directed test.

| Seeds | What broke | Cause |
| --- | --- | --- |
| 11005070, 11020560 | Promise 2 | After a rollback the planner opened an attempt with a lost one's number and destination. The copy that had arrived by the lost one then looked as if it were arriving, and so did not show the rollback. An attempt that is not armed now explains no copy |
| 11008560 | Promise 2 | While a controller hung up on its hosts after a restore, the allocator sent the rest a heartbeat. They noted the restore, never started again, and finished a handover after they had reported. An agent now starts again on such a heartbeat |
| 20010980 | A clone took a host over | A refused agent gives up its lock. A store that was created again then let it in, without the lock |
| 13017317, 13033518, 13085509, 13026946 | Promise 5, by 3 to 10 ms | Beside a tenant's TCP flow, the grant met a longer queue than the last pings had. The reserve now allows for the queue's growth, and for what the pause's last chunk met |
| 1000605, 1000742 and five more | A VM stayed down | A clone with no VMs had been refused just before its host was fenced, so the fence did not count |
| 2007443 | A migration failed for no fault of its own | Attempts were opened for a VM that could not start until another host had reported |
| 5000578, 5002886 | An easy VM starved | The idle round trip counted the path's own queue, and so kept it; or stayed high while reservations put probes off |
| 5000394, 5001149, 5001653, 5201451, 5211788 | An easy VM starved | Guests that could not converge held reservations without a break |

**Changes to the simulated operator.** No checker, fault or bound was changed.

- Seed 11006610. It fenced a replaced machine's run, Baton refused because the new machine had just begun a later run, and
  it then fenced that one, which was alive. The refusal says to check that the host is powered off. It now fences only the
  run that it was shown. Baton still accepts a fence of a run that it can hear.
- The client that follows the runbook shared its idempotency keys with the usual one, so its first adoptions were refused
  as repeats of other calls. It has a name of its own now.

**Open.** Beside a tenant that keeps a queue, with a budget of 150 ms, an easy VM can wait for more than 6 s (13002127 and
13005025 at f9ba687). Other migrations, and above all their reservations, add about as much queue as the tenant, and two
such round trips do not fit the budget. A VM that is held up only by that does not ask for a reservation of its own. A
longer wait after an unused reservation left 2 such failures in 1,028 seeds of that kind, against 3, so we did not keep it.

**Ten million have not passed yet.** At 9063914, seeds 14000000 to 14034259 ran 1,907,251 migrations, of which 1,701,148 met
a fault. No VM ran twice, was lost or overran its pause, but seven seeds failed:

| Seeds | What happened |
| --- | --- |
| 14002244; 14016975 also has caps, and was not traced | Under a rack's cap, other hosts' reservations left a host 2% of it for seconds |
| 14005043, 14006186 | Beside a tenant's queue of 50 ms, the idle round trip was taken to be 20 to 28 ms, so the window shrank to a paced trickle |
| 14024599, 14026867 | A tenant and a budget of 150 ms, as above; not traced |
| 14033899 | As 2007443, but before the owner had reported. Mended since; it has no directed test |

Apart from those, 30,000 seeds with a mistake to the store in each, from 20000000, had one failure: the clone above.

**Pauses and progress under caps and beside tenants.** At 0b5328a about 3 seeds in a million migrations failed.

- Seed 51302586 paused for 164 ms against 150. The reserve for the grant let the queue grow from the pings' 30 ms, though
  the last chunk had met 46 ms. It now grows from the longer, and that pause is undone. The margin is thin: the reserve
  became 73 ms and the grant took 91. The pause's own last chunk had taken 72 ms, but `prepared` overtook its confirmation.
  The seed goes on to fail the bound on progress.
- Beside a long queue, a VM whose pause could not fit held each reservation for about a second, and rested for less. Under
  a cap or beside other traffic it now rests three times as long as it held, up to a quarter of its deadline. Holding its
  padding back during other VMs' pauses mended none of three seeds, so we did not keep that.
- **A bound was changed.** The 6 s for an easy VM were set before caps were drawn. The time that one copy of other VMs'
  state takes of a cap on the migration, at the cap's whole rate, is no longer counted (`cap_usage.h`). Padding, and
  whatever a migration sends beyond its VM's size, still count. With no cap in the store the bound is as it was.

**Ten million still do not pass.** With those changes, about 25,300 seeds from each of 60000000, 60200000 and so on to
61400000 ran 11,161,139 migrations, of which 10,000,327 met a fault. No pause overran, and 11 seeds failed:

| Seeds | What happened |
| --- | --- |
| 61412760 | **A VM ran twice.** The store went back to an armed attempt. Its destination claimed it, though that copy had since given the VM up to the next attempt. The planner gave a new attempt that number before it had read the host's report, and its failure resumed the copy. Mended: such a copy no longer claims, and its report begins a restore |
| 60816470 | **A VM ran twice.** The store went back, unannounced, to before the VM's present host had joined, and that host could reach no controller. Nothing that could be asked knew of it. This is a [stated limit](../docs/limits.md) |
| 61402190 | After a mistake with the store, a migration found no host, just before two fenced ones came back |
| 61201519 | A migration failed because a host had restarted, which the checker saw no fault for |
| 60405718, 60414065, 60613564, 60816267, 61204653, 61407706, 61423146 | An easy VM took more than 6 s ([traced since](starving-an-easy-vm.md)) |

The first four fail in the same way at 0b5328a, without those changes. Replay them there: later commits shift the
events, and hide the first two without mending them. Seeds 50304548, 50502344 and 51504563 also still exceed the 6 s,
with neither a cap nor a tenant, and so do 50405483, 51203841 and 51400078.

**The last campaign**, at 617b9e3, took about 26,000 seeds from each of 70000000, 70200000 and so on to 71400000: 11,289,984
migrations, of which over ten million met a fault. No VM ran twice or was destroyed, and no pause overran, but 39 seeds failed.

| Seeds | What happened |
| --- | --- |
| 20, such as 70016004 and 70200973 | A VM was paused after its deadline. We traced three earlier ones to outages of all controllers ([clocks.md](clocks.md)) |
| 16, such as 70209645 and 70603955 | An easy VM took more than 6 s. Not traced |
| 70007370, 70201681 | A VM was stuck, or not running, after all faults had healed |
| 70021388 | A migration ended with `deadline` after 9.7 s of 10 |

## Those seeds, traced

Each was replayed on the commit of its day. Where we fixed it, we applied the fix there too, and the seed passed.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 70016004, 70200973 | The source had never heard the clock of the planner that started the migration | [clocks.md](clocks.md#the-deadline-on-the-sources-clock), built on later code and shown by `deadline_test.cc` |
| 70007370, 61402190 | After a rollback, the store knew every other host only by a machine that had since been replaced. A migration waited for them. The operator fenced them to let the new machines in, and in the 0.3 to 0.6 s before those asked again the planner found no host and gave up | It stays queued while a fenced host has an agent waiting for its name |
| 70201681 | A dead agent's Hello reached a restarted controller 1.5 s after the last fault healed. The rebooted host was taken for a clone until that connection had been silent for over 2 s, and then took up to a second to ask again. Another host's VM waited for its report | A refused agent asks twice a second, and got in after 4.1 s instead of 4.8. Trusting a Hello less would have weakened the guard against clones |
| 61201519 | A VM could not start again until every host had reported or been fenced. The last fence released the planner and the owner together, and the planner won. It opened an attempt for a VM with no process, which failed as if the host had restarted, and a deadline of 300 ms left no time for another | Starts no longer wait for every host, and no attempt opens until the owner has reported that the VM started |
| 70021388 | The planner dated the start when it decided. Its write was then held for about 0.18 s while it checked the store's identity, and the checker counts from when the write is sent | Every write is now conditional on its timeline, so a held one is decided and dated again |

New seeds found one more. In 80104059 a pause overran 150 ms by 0.3 ms, beside a tenant, on a path that was half a second
old. The reserve for the grant counts the queue that the last chunk met only where probes have shown other traffic, and
there had been too few probes to show anything. Until there are enough, a queue that pings meet now counts as other
traffic's. The trace is the same up to that pause, which is now undone. The same change undoes the pause of 152 ms in 80220133.

A shift in timing also made a directed test fail: a guest that rewrites its devices three times as fast as they load, on a
fast link. On seven seeds it took 12 to 48 s, or missed its deadline of 60 s twice. Its rounds waited for a bandwidth
reservation, which lapsed unused because the devices were the limit, and the guest undid their work in the 4 s before the
next. Rounds that an ordinary share can keep up with now need no reservation. Ten seeds all take 9.5 s.

With deadlines on the source's clock, seeds from 80000000 ran 3.01 million migrations that met a fault, the last 0.95
million of them with every fix above. None moved late. Beside those two pauses, seven seeds broke the bound of 6 s: 80010472,
80105216 and 80210805 on earlier commits, and 80402307, 80407394, 80600944 and 80604816 on the last.

## Hosts that lie, and hosts that stay away

The rule for lost records became one of generations, which promises to need neither every host nor honest ones. The
simulator drew neither kind, so we added both, with checkers of generations and of journals ([testing.md](../docs/testing.md)).

**What to draw.** An unannounced rollback is promised to be noticed only if half of the voters can show it. We could have
drawn every rollback and excused a doubled VM afterwards, but that excuse would cover real bugs too. Instead the simulator
counts the witnesses from the hosts' disks at the instant of the swap, and makes it a restore if they are too few. Of
5,000 seeds' returns to older disks, 3,496 went unannounced and 3,113 were restores. That replaced two older exclusions: no
rollback after a host had returned from a fence, and no backup kept across `cluster create`.

At first a build that waited for no majority passed 1,000 of those seeds, since nearly every host that attached first was a
witness itself. Now some hosts lose their disks during the swap and come straight back, and about one seed in 80 catches it.

**Seed 103790** was neither a bug nor the assumption. The simulated operator adopted a given-up copy while the VM ran on a
host that was being refused, which is a false word. It also used to end any copy that Baton would not adopt, which could have
hidden a lost VM. It now looks at every host as its call is taken, and ends only a copy that is overtaken or of another VM.
The cause of seed 60816470, a VM on a host that joined after the backup, is now drawn, and is a test in `rollback_test.cc`.

| Found in | What happened | Fix |
| --- | --- | --- |
| 6 of the first 1,000 seeds with mistakes | **A VM ran twice.** An operator ended a given-up copy. Until its process had exited, the host listed it as a running one. The record followed it, and the host then started the VM again | A copy that is being ended is no longer described |
| 1 of 2,500 | The liar claimed a record with an attempt number just under the limit for a listed copy. The real copy was adopted and counted past that limit, so after the next restore it was not even listed | Only an operator adopts a copy whose numbers are over half of that limit |
| 1 of about 5,000 | An agent crashed. Its VM had been stopped, and began precopy after the agent had forgotten the record, and with it the spec | No transfer is set up for an attempt that the record does not hold |
| 1 of 820 | A drain started nothing. Its host had six attempts in doubt with a host that was away, and those counted as unsent | An attempt in doubt counts as sent, for drains and for queued migrations |
| 2 of 15,000, by a race; the liar now does it on purpose | The liar armed an attempt of a VM that it had claimed. `vm adopt` of the real copy was then refused for good, and a fence would have started the false one beside it | Only an attempt of the copy's own lineage stands in the way of its adoption |
| 1 of 1,000 | A host's real copy was never listed. The write of its earlier, empty list had an unknown outcome, and committed after the newer list had been found to need no write | A list is written even if unchanged while an earlier write may yet commit |
| 17 of 8,200 seeds | An easy VM took over 6 s. The liar held its rack's bandwidth reservation, which leaves other hosts 2% | A host takes part in the sharing only while a record names it as a source |

For the attempt number we first tried to find a bound relative to the record. Any single bound fails in the same way: the
liar picks a number just under it, and honest counting then crosses it. With two bounds the worst is that this VM waits for an
operator after each later restore.

**One exclusion was widened.** In one seed of 15,000 a clone in a container took its host's name, after a rollback to before
that host's last reboot. Such a store knows as little as one with no record of the host, which was already a stated limit. The
simulator now runs a clone on the same machine only while the store knows the host's present boot. That bug has since been
[fixed](bugs/container-takes-a-rebooted-hosts-name.md), and the exclusion is gone.

Two things were left as they are. A queued migration, or a drain, whose only room is on a host that stays away waits without
end (4 seeds in 8,200). That is documented, so the trial lifts its cordons if no present host has room. And a liar that does own a
migrating VM can still hold its rack's reservation, which this liar does not try.

With all those fixes, 13,000 new seeds with mistakes (from 2000000 and from 4000000) and 168,118 migrations (from 3000000) had
no failure. Before the last two, 335,013 migrations had one: 602498, which broke the bound of 6 s with neither a liar nor an
absent host. On 340 seeds a migration cost 2.1 ms of processor time, against 2.0 ms before, on a busy machine.

## Ten million migrations, with liars and absent hosts

The first campaign on the finished design ran seeds 90000000 to 90203935: 11,173,982 migrations, of which ten million met a fault.
Nine seeds failed. Six broke the bound of 6 s, and are in [starving-an-easy-vm.md](starving-an-easy-vm.md#six-seeds-in-ten-million-migrations).
Then 30,000 more seeds with mistakes, from 87000000, had three failures. The 13,000 above had not been enough.

| Seed | What happened | State |
| --- | --- | --- |
| 90028210 | **A VM ran twice.** A call to recover it waited at a new controller while the store was restored. In the restored store the name was an earlier VM's, which ran elsewhere | Such a call is refused. We first answered `UNAVAILABLE`, and the seed passed. But the simulated operator does not repeat calls, and the command line does |
| 87028300 | **A confirmed write was lost.** Two calls adopted one copy 20 ms apart, and the second began another journal from the same, now stale, list | The second is refused |
| 90190800 | A VM was given to a host just as that listed a paused copy of it, and stayed down. Baton advised only ending the copy | It offers adoption too. The simulated operator, which took a failed start for a pending one, now adopts it. The VM still needs an operator |
| 90160758 | A legacy host's VM waited for the only other kind of host, which was away | The trial's test for room was wrong |
| 87170710 | A rollback brought back an old fence, and a clone took the name that it freed | By design, a fence skips every check, and with the original away nothing could tell that clone from a replacement. It is in [limits.md](../docs/limits.md#what-can-run-a-vm-twice), and no longer drawn |
| 87200180 | A migration to a full host stayed queued. A deleted VM held the slot, since it waited for an absent host that had once been asked to receive it | **Open.** The slot should be free once the owner has ended the VM. The seed passes on later commits only because their timing differs |

The campaign was then run again at 53529a1, on seeds 93000000 to 93203763: 11,171,431 migrations, of which ten million met a fault.
**One seed failed.** In 93045488, one of a crowd of VMs with a budget of 150 ms lost a pause, and its next attempt had not paused 5 s
later. We have not traced it further; [starving-an-easy-vm.md](starving-an-easy-vm.md) expected about one such seed.

A third campaign, at a6da6cf on seeds 94000000 to 94203274, ran 11,167,263 migrations. **Five seeds failed, and all are open.**

| Seed | What happened |
| --- | --- |
| 94160910 | A VM started without six confirmed inputs. A `vm recover --earlier-journal` took effect just as a migration completed, and ended the running copy. We do not yet know whether the call was still right when it was made. It names no journal, so it cannot notice that the VM has changed meanwhile |
| 94131987 | A pause lasted 155 ms against a budget of 150. [Traced since](bugs/grant-waits-behind-other-migrations.md) |
| 94011898, 94077832 | An easy VM took over 6 s. Traced since: [the first](bugs/loads-in-a-row-outlast-the-simulators-bound.md), [the second](bugs/easy-vms-starve-beside-a-long-queue.md) |
| 94075263 | A VM was not running 5 s after the last fault had healed. Not traced |

Two short campaigns ran at 4ae748b. Seeds 460000000 to 460003836 made 171,881 migrations, and none failed. Of the 10,000 seeds with
mistakes from 461000000, **one failed, and is open**. In 461011710 a missing VM was told to migrate after a restore, and that stayed queued.
`vm recover --earlier-journal` then asked for it to be cancelled, which the simulated operator does not do. Why it stayed queued has not been traced.

## The campaigns on 32b8a07

Three million migrations with faults, from seed 510000001, and 50,000 seeds that lose records, from 520000001. Then 6,000 more from 530000001,
on later code. No VM ran twice or was ended. Nine seeds failed, and each was traced.

| Seeds | Cause |
| --- | --- |
| 520070160, 520379350 | A bug: [a queued migration blocked a recovery](bugs/queued-migration-blocks-a-recovery.md). With only that fix they pass, as does 461011710 |
| 520228560, 530045720 | A bug: [a running VM kept the hosts awaited](bugs/running-vm-keeps-hosts-awaited.md) |
| 520001260, 520230150 | The trial moved a VM before its own delayed call had lifted the cordons on the hosts with room. It now waits for that |
| 530011740 | The liar showed a true rollback as its last word, and the trial's operator never fenced it, so no name was given out. It now does |
| 510066088 | Two voters of five had new disks and a third was away, so the quorum was lost, as documented. The check of progress took that for no fault |
| 510071718 | A pause was undone on a crowded link, and the controllers were down until the deadline had passed. The check excused that only if the last attempt had lost its peer |

Then four million migrations from 540000001, and 20,000 seeds that lose records from 550000001, on 2fde8de. Nine more failed, and again none on safety.

| Seeds | Cause |
| --- | --- |
| 540022907 | A bug: [a retry waited for a clock that had gone back](bugs/retry-waits-for-a-clock-that-went-back.md) |
| 540002923, 540041176, 540087759, 540097708 | Most voters were destroyed or away. The trial's operator looked for that only once, a moment before the voters were next needed. It now looks until the VMs run |
| 540068278 | Two of the three next voters were switched off before they had taken over, and a new timeline waits for them too. The trial kept only a minority of the present voters away, and now does the same for the next |
| 550200940 | The trial crashed, since it killed a VM whose delayed creation had only just been made |
| 540018157 | A bug: [a reservation was held in vain](bugs/reservation-is-held-for-slow-devices.md) |
| 540026428 | A bug: [memory was taken for a flood](bugs/memory-is-taken-for-a-flood.md) |

Then 100,000 seeds that lose records, from 570000001. Four failed. Each was the simulator's mistake. With only that mended, each takes the same
course up to where it failed, and passes.

| Seeds | Cause |
| --- | --- |
| 570801000 | A host that the store had no record of stayed away, so a name was given out again. Its frozen process was listed, and then ran. The check of journals held it to the other VM's inputs. It now compares ids, as the check of copies does |
| 570409750, 570485510 | A simulated machine forgot its lock id whenever its agent restarted, so a second agent looked for the wrong locks. It now keeps the id in its run and data directories, as a real one does |
| 570588920 | A host listed a copy that did not answer, and left for good. Baton rightly waited for it before moving the VM. The trial now brings that host back, and still demands the move |

Then three million migrations from 610000001 on 14ffe45, and two million from 640000001 on ff6a276; and 50,000 seeds that lose records, from
620000001 and 630000001. One failed.

| Seeds | Cause |
| --- | --- |
| 640025300 | Every voter had lost its disk, so the runbook has the operator recover the VMs that wait. A dead agent's request to start three of them was committed late, and the trial's operator took it for the new agent's, and never gave its word. With only that mended, the seed passes |

Then five million from 650000001, on 6b60f93. Two failed, neither on safety.

| Seeds | Cause |
| --- | --- |
| 650026934 | A drain waited for room on an absent host, and the trial allowed the 30 minutes only to a migration. With only that mended, the drain ends incomplete on time |
| 650100896 | An easy VM whose devices had all answered was not paused within its 6 s. [Its host gave way to reservations](bugs/reservations-starve-another-host.md), since fixed |

Then 3.5 million migrations with faults from 901000001, and 30,000 seeds that lose records, on b231a76. None failed.

Then ten million migrations with faults, and 100,000 seeds that lose records, on b231a76. Three failed, all on progress and none on safety.

| Seeds | Cause |
| --- | --- |
| 913001103 | An easy VM was last in line on a host that had a third of [its rack's cap](bugs/racks-cap-holds-up-an-easy-vm.md) |
| 915001375 | [Nine loads in a row](bugs/loads-in-a-row-outlast-the-simulators-bound.md), which no service could overlap. The VM moved just as the bound ran out |
| 915012647 | [After a lost pause, no other was thought to fit](bugs/lost-pause-strands-a-busy-guest.md), since fixed |

Last, 900,000 migrations with faults and 25,000 seeds that lose records, from 970000001, on fe2d20b. None failed. The ten million were not run again on that code.

## A mutant that showed a lost branch

Once every host that names its boot had to echo the clock, `any_attempt_prevents_an_adoption` was caught by none of 1,500 seeds, where about 25 used to catch it. That was no shift of the draws.
The liar named a boot and never echoed it, so no attempt opened from it, and it armed none. It now mostly names no boot, as a legacy peer does.

`attempt_survives_a_destinations_restart` was nearly always caught by the checkers of listings and claims, which end a run before the VM runs twice. `--ignore` lets the run go on, and 39 of its first
100 failures are then of promise 2.
