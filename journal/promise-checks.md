# The checks of the promises

Every run of `scripts/check-promises` and `scripts/audit` up to 0.1.0, and how each promise stood then. "Open" and "Now" mean at that time.
[The checks' page](../tools/promise_check/README.md) has today's state. Later rounds are at the end: [on 8fa667c](#a-later-round-on-8fa667c), [on 0.4.0](#a-round-on-040-at-c35d742d), [with a zone](#a-zone-in-the-recorder-on-92ab9119), and [the last](#the-last-check-on-03d12d68-and-e218d71b).

## The runs

Each seed was new and ran once, on 32 cores that other work kept at a load of 40 to 200. "Every shape" of the audit is one run each of the
ordinary one, `--capped`, `--contested`, `--lopsided`, `--restores`, `--tenants` and `--peak 200`. `--peak 2000` is not among them.
Up to c5d3194, `check-promises` had 65 runs, with 3,164 faults, 108 restores and rollbacks, and 276,003 confirmed writes. On ab84acf it
had 27, with 1,330 faults and 126,162 confirmed writes. Two more runs there were stopped to free the machine, and were not judged.

| Commit | `check-promises` | The audit |
| --- | --- | --- |
| fe2d20b, before five small fixes ([the record](reviews/promises-at-the-end.md)) | 14 runs from 960000 and 962001. **960004 failed** | Every shape, in 18 runs from 961000 and 962000. None failed |
| aa0248a ([the record](reviews/promises-and-slow-endings.md)) | 15 runs from 950000, with 777 faults and 68,468 confirmed writes. None failed | Every shape, in 20 runs from 951000. None failed |
| 475293e | Seeds 830005 to 830007, and 830009 to 830011. None failed | Every shape but the ordinary one, in 7 runs from 831010. None failed |
| b231a76 | 5 runs from 830000, with 225 faults and 22,752 confirmed writes. None failed | Every shape, in 10 runs from 831000. **831009 failed** |
| 1c0a208 and ed9fc87 | Seeds 821001 and 934001. None failed | `--restores`, seed 821002. It did not fail |
| ae4e04c | 47 runs from 810000, 810100 and 810200, with 2,293 faults and 234,308 confirmed writes, and 4 more with four faults at once. **810207 failed** | Every shape, in 28 runs from 811000, and 4 more. None failed |
| 9a8e6e6 | 20 runs from 741000 and 741100, with 899 faults and 97,397 confirmed writes. **741100 failed** | Every shape, in 15 runs from 742000. **742009 failed** |
| 14ffe45 | 22 runs from 731000, with 1,233 faults and 107,206 confirmed writes. None failed | Every shape, in 35 runs from 732000. **732003 failed, and 732011 crashed** |
| a9e9431 | Seeds 620000 to 620008. None failed | Every shape, in 13 runs from 621000. **621000 failed** |
| 32b8a07 | 27 runs from 510000 and 510100, with 1,287 faults and 117,512 confirmed writes, and 7 from 610001. **510005, 510016 and 510017 failed** | Every shape, in 28 runs from 511000. **511005 failed** |
| 6ee4552 | Seeds 495000 and 495001, of 45 s each. **495000 was cut short, and had not settled** | |
| 4ae748b, before the last fixes to the store's members and the removal of voters | Seeds 490100 to 490105. None failed | Every shape, in 8 runs from 491000. None failed |
| ab84acf | 18 seeds from 480100, 4 from 480200 and 5 from 480300. None failed | Every shape, in 25 runs from 481000. None failed |
| c5d3194 | Seeds 370700 and 370701, of 30 s each. None failed | |
| 2f89c8d | Seeds 370600 to 370602, and 370610 to 370612. **370600 failed** | Every shape, from 371050 and 371060. None failed |
| 6f07a19 | Seeds 370500, 370501, 370510 and 370511. **370500 failed** | Every shape, from 371030 and 371040. None failed |
| de2a181 | 18 seeds from 370400. **370403 and 370422 failed** | |
| ba3991f | 3 seeds from 370301, with no faults but a lost host beside a sick node. None failed | |
| fea1eb7 | 9 seeds from 370200. None failed | Every shape, from 371020. None failed |
| 55913f7 | 18 seeds from 370100. **370125 failed**, and 370114 did not wait for its cluster to start | |
| c8dc767 | 6 seeds from 370000. None failed | Every shape, from 371000 and 371010. **371000 and 371012 failed** |

| Run that failed | What it showed | Since |
| --- | --- | --- |
| 960004 | P23. Two guests answered after 3.4 s, when the whole store and their host had restarted | **Open**, as 370500 |
| Directed scripts, on aa0248a and on its fixes | About 25 bugs that the runs under load had not shown, among them three ways to lose data and four to run a VM twice | Each is in `tests/reproductions`. Those still open are in the README |
| 831009 | A fenced host's VM was down for 11 s, where the rule allows 10. No host had room for it, and it ran 0.15 s after a cordon was lifted | The check's mistake: P13 asks for room. The rule is unchanged, so other seeds can fail it ([the record](reviews/promises-after-the-last-fixes.md)) |
| 810207 | P50, as 742009 | [Fixed](bugs/deleted-vm-leaves-an-arriving-copy.md) |
| Directed scripts, on ae4e04c and on its fixes | About 40 bugs that the runs under load had not shown, among them several ways to lose data and to run a VM twice | Each is in `tests/reproductions`. Those still open are in the README |
| 741100 | P13, P19 and P37. A dead host stayed up while the link to the store's leader came and went | [Fixed](bugs/flapping-store-link-hides-a-dead-host.md) |
| 742009 | P50. A deleted VM's name was free while a frozen host had a process that had never run | [Fixed](bugs/deleted-vm-leaves-an-arriving-copy.md) |
| 732003 | P10. One undone pause of 343 took 119 ms of a budget of 100 | Probably a core that was taken away, which a probe showed later (`stolen-core-overruns-a-pause`). **Not proven** |
| 732011 | The check's mistake: it could not read a line that a killed process had cut short | [Fixed](bugs/killed-writer-tears-the-history.md) |
| Directed scripts, on 14ffe45 and on its fixes | About 55 bugs that the runs under load had not shown, among them ten ways to lose data and three to run a VM twice ([the first of these checks](reviews/promises-and-clients.md)) | Each is in `tests/reproductions`. Those still open are named below |
| 621000 | P10. One pause of 446 took 122 ms of a budget of 100. Its device processes were slow both to stop and to resume, as were other programs just then | Probably a lack of processors. **Not proven** |
| 510005 | A member of the store died of a SIGKILL that the check had not sent. Nothing was lost | Probably another test's stray signal: one is known to have used stale process ids in those minutes. Not proven |
| 510005, run again to look for that | P23. Three VMs answered after 3.4 s. New agents of three clusters stalled until the same second | Probably in reading `/proc/locks`, which other work had filled. Not proven |
| 510016, 510017 | The check's mistake. The machine's wall clock was stepped, and the check used one offset throughout. With the times corrected, both records pass | The check now records steps |
| 511005 | A turn to pause went unused, and an arriving process kept real-time priority for half a second | [Narrowed](bugs/destination-keeps-real-time-priority.md) |
| Directed scripts, on 32b8a07 | About 20 bugs that the runs under load had not shown, among them four ways to lose data | Each is in `tests/reproductions`. Those still open are named below |
| 495000 | P12, P18 and P37. After a rollback an agent was refused, since its run directory seemed another host's. To follow its advice ran a VM twice | [Fixed](bugs/second-restore-hides-a-rebooted-hosts-vm.md) |
| 370600 | P12, P50 and P66. A fence that had been refused arrived again after a restore, and was taken. Two VMs of one name then ran | [Fixed](bugs/late-fence-outlives-a-restore.md) by c5d3194 |
| 370500 | P23. After every member of the store had restarted, the store took 2.8 s to return. Two VMs whose host had rebooted too answered after 3.8 s | **Open**. The rule is unchanged, so other seeds can fail it (`whole-store-and-host-restart-slowly`) |
| 370422 | P38. A drain finished while a deleted VM still ran on its host | [Fixed](bugs/drain-finishes-beside-a-deleted-vm.md) |
| 371000 | P13. A dead host was listed as up for 26 s while controllers restarted. The rule that failed took a destroyed host for healed before its fence | [Fixed](bugs/restarting-controller-hides-a-dead-host.md), and so is the rule |
| 371012 | Real-time priority was kept for 3 s on a host that had been frozen | [Fixed](bugs/thawed-destination-keeps-real-time-priority.md) |
| 370125 | The check's mistakes. It ordered two processes that one look had found, and its operator did not fence an absent host as the runbook says | The check is corrected |
| 370403 | The check's mistake. Its operator did not cancel a migration, as the refusal of its deletion told it to | The check is corrected |
| Directed scripts, on ab84acf | 25 promises, which the runs under load had not broken. Testers wrote the scripts after reading the code | Each is in `tests/reproductions`. Those still open are named below |
| `fast-past-dooms-a-slow-path`, on 96ed840 and 6f07a19 | P28. An easy VM on a slow path missed its deadline after one undone pause, in both runs, on a loaded machine | [Fixed](bugs/fast-past-dooms-a-slow-path.md) |

The scripts and tests in the table below were run on 96ed840. Those whose bug was open then were run on 6f07a19, or on 2f89c8d
or c5d3194 if it was fixed later. Some of the open bugs were found by [reviews](reviews), and not by these runs. `scripts/test` runs them all. The simulator's campaigns are in [its journal](simulator.md).

## The 76 promises

56 held, 6 are broken by a bug that is open, and 14 are not kept in full (see also [limits.md](../docs/limits.md)). "Held" means that
no check in its row failed, or that what failed has been fixed as listed above, and the row says what is not checked. **C** is `check-promises` and **A** the audit; their counts are from
the runs on 2f89c8d. A name with hyphens is a script in `tests/reproductions`, which brings about a failure that once broke that promise.

| | Promise | Rules under load, and the cases that each checked | Scripts and tests | At 0e7fac4 | Now |
| --- | --- | --- | --- | --- | --- |
| P1 | A fault never costs a right answer | C: `slots_are_linearizable` 30,421, `answers_never_go_back` 225,502. A: `reads_never_go_back` 156,118 | `late-fence-hits-the-next-run`, `cut-off-controller-answers-from-the-past` | broken | Held |
| P2 | An old or empty disk catches up first | C: `slots_are_linearizable` 30,421. A: `nothing_accepted_is_lost` 3,084 | `old-disk-outranks-the-good-ones`, `one-damaged-disk-spoils-all-three`, `abandoned-store-outranks-its-successor` | broken | Held |
| P3 | Confirmed data is never lost | C: `slots_are_linearizable` 30,421, `vms_come_and_go_as_asked` 5,523. A: `nothing_accepted_is_lost` 3,084 | `right-disk-replays-old-fences`, `late-write-of-a-restore-empties-the-store`, `old-disk-outranks-the-good-ones`, `abandoned-store-outranks-its-successor`, `restarted-member-makes-a-refused-put` | broken | Its known bugs have been fixed since, and the check has yet to be repeated. The disks of check-promises are in memory, and lose no unsynced write |
| P4 | Nothing waits for what can be done without | C: `everything_settles` 64 | `vm-stays-down-for-other-hosts`, `deleted-vm-blocks-a-drain` | broken | **Not kept in full**. A migration, or a VM that is down, can wait for a majority of the voters, and a drain for the only host with room, for 30 minutes |
| P5 | Every latest request is answered | C: `no_switchover_before_the_state_is_loaded` 245. A: `latest_request_answered` 5,445 | | held | Held |
| P6 | All declared state is loaded | C: `no_switchover_before_the_state_is_loaded` 245. A: `declared_state_loaded` 10,300 | | held | Held |
| P7 | Stale acknowledgments are ignored | A: `latest_request_answered` 5,445 | `Ledger.*` | not checked | Held. The count, and an answer to no request, only in unit tests |
| P8 | Slow is neither ready nor failed | C: `no_switchover_before_the_state_is_loaded` 245. A: `easy_migrations_complete` 195 | | held | Held |
| P9 | Legacy peers | A: `declared_state_loaded` 10,300, `reasons_are_true` 462 | `tests/legacy_peer` | held | Held. Half the deadline: not checked |
| P10 | Pauses fit their budget | A: `pauses_fit_the_budget` 1,754, `only_a_handover_stretches_a_pause` 178, `haste_is_given_back` 1,085 | `sparse-vm-stretches-others-pauses`, `thawed-destination-keeps-real-time-priority` | not checked | **Not kept in full**. The rules held, but a host whose core is taken away can overrun a pause (`stolen-core-overruns-a-pause`), and so can a very tight budget (`many-device-processes-overrun-a-small-budget`) |
| P11 | Corrupt state is never run | A: `moves_keep_the_state` 1,883, `reasons_are_true` 462 | `MigrationTest.*` | not checked | Held. The four tries, only in unit tests |
| P12 | At most one copy runs | C: `one_copy_runs` 876. A: `one_copy_runs` 3,357 | `fence-of-a-lost-run-hits-a-new-one`, `late-fence-hits-the-next-run`, `rollback-forgets-a-fence`, `late-fence-outlives-a-restore`, `most-voters-miss-a-migration`, `long-listing-uses-up-the-wait-for-hosts`, `hung-disk-delays-a-new-host` | broken | **Broken**: `removed-voters-come-back`, `unknown-host-loses-both-directories` |
| P13 | One host resumes it | C: `everything_settles` 64. A: `every_vm_resumes` 2,967 | `majority-is-never-counted`, `restarting-controller-hides-a-dead-host` | broken | **Not kept in full**. It can wait for a majority of the voters, and after a restore for an operator |
| P14 | State is identical | C: `state_is_identical` 9. A: `moves_keep_the_state` 1,883, `state_matches_the_reference` 4,661 | | held | Held |
| P15 | It resumes from the best source | C: `slots_are_linearizable` 30,421. A: `live_copies_are_preferred` 709, `no_confirmed_step_is_undone` 4,236 | | held | Held. `started_from` in the API: not checked |
| P16 | Losing a program stops no VM | C: `no_copy_is_ended_without_cause` 456. A: `one_copy_runs` 3,357 | | held | Held, once `agent-cannot-end-on-a-frozen-disk` was fixed |
| P17 | The only copy is never ended | C: `no_copy_is_ended_without_cause` 456 | `right-disk-replays-old-fences`, `regrowth-storm-kills-the-vm`, `repeated-delete-ends-another-vm`, `slow-end-ends-the-last-copy` | broken | Held |
| P18 | A second agent is kept out | None | `fence-hides-running-vms-from-the-next-agent`, `old-machine-takes-the-name-back`, `container-takes-a-rebooted-hosts-name`, `restore-hides-a-containers-vm`, `container-hides-a-vm-from-another`, `tests/incidents/test_two_agents_one_name.py` | broken | Held. Not under load |
| P19 | A fence hits only its run | C: `no_copy_is_ended_without_cause` 456, `everything_settles` 64 | `right-disk-replays-old-fences`, `fence-of-a-lost-run-hits-a-new-one`, `late-fence-hits-the-next-run`, `restarting-controller-hides-a-dead-host` | broken | Held |
| P20 | A handover in doubt settles | C: `everything_settles` 64. A: `everything_settles` 2,779 | `tests/cli/test_runbook.py` | held | Held |
| P21 | Slots are linearizable | C: `slots_are_linearizable` 30,421. A: `slots_are_linearizable` 193,981 | `earlier-journal-twice`, `slightly-wrong-index-skips-a-write` | broken | Held |
| P22 | `not-running` has done nothing | C: `slots_are_linearizable` 30,421 | | held | Held |
| P23 | Guests answer within 3 s of a heal | C: `guests_answer_soon_after_the_last_heal` 76. A: `every_vm_resumes` 2,967 | `restore-strands-hosts-on-a-controller` | broken | **Not kept in full**. Seed 370500 took 3.8 s after the whole store had restarted (`whole-store-and-host-restart-slowly`). Thousands of locks on a host delay its agent (`long-list-of-locks-delays-an-agent`). An agent cannot attach while each call takes over 2 s (`restarted-agent-never-attaches-over-a-slow-path`). The 3 s after a restore: not checked |
| P24 | A hung device does not hold up its guest | A: `every_vm_resumes` 2,967 | `hung-device-stops-the-guest` | broken | Held |
| P25 | A throttle keeps to its ceiling | C: `failed_means_clean` 175. A: `a_throttle_needs_leave` 640, `nothing_is_left_at_the_end` 432 | `throttle-outlives-its-ceiling`, `frozen-agent-leaves-guest-throttled` | broken | Held. Slices of 10 ms: not checked |
| P26 | No switchover after the deadline | C: `completed_means_moved_in_time` 402. A: `deadlines_are_kept` 1,923 | `pause-outlives-the-deadline` | broken | Held. The rules allow 1 s |
| P27 | A failure's reason is true | C: `failed_means_clean` 175. A: `reasons_are_true` 462 | `incompatible-though-a-host-fits`, `arriving-process-freezes` | broken | Held. Its figures and advice: not checked |
| P28 | Livelocks are reported, easy VMs are not refused | A: `easy_migrations_complete` 195 | `fast-past-dooms-a-slow-path`, `tests/study` | broken | **Not kept in full**. Some livelocks are reported late, and some convergent schedules are aborted (`many-device-processes-overrun-a-small-budget`, `short-queues-lose-pauses`), and an easy VM can be slow beside hard ones (see the README). Half the deadline, only in the study |
| P29 | Completed only once it runs | C: `completed_means_moved_in_time` 402. A: `completed_only_once_it_runs` 1,873 | | held | Held |
| P30 | Failed only when clean and not moved | C: `failed_means_clean` 175. A: `failed_only_when_clean` 1,595, `failed_means_not_moved` 462, `failure_leaves_nothing_behind` 228 | `failed-migration-moves-the-vm`, `failed-migration-leaves-guest-stopped`, `failed-migration-from-a-cordoned-host-moves-the-vm` | broken | Held |
| P31 | Settings are taken only while it runs | C: `what_is_over_stays_over` 101. A: `no_settings_once_it_is_over` 585 | `longer-deadline-is-ignored` | broken | Held |
| P32 | An outcome never changes | C: `answers_never_go_back` 225,502, `outcomes_outlive_a_restore` 89. A: `reads_never_go_back` 156,118 | `restore-reverses-reported-outcomes` | broken | Held. A restore can turn it into `OUTCOME_LOST` |
| P33 | A cancel is obeyed | C: `what_is_over_stays_over` 101. A: `cancels_are_obeyed` 146 | `restore-reverses-reported-outcomes` | broken | Held. A restore can lose the cancel, but the migration then moves nothing |
| P34 | One migration a VM, to a suitable host | C: `moves_and_slots_are_not_shared` 10,372. A: `destinations_are_suitable` 11,300 | | not checked | Held. Pools under faults: not checked |
| P35 | A lost link or destination is retried | None | `arriving-process-freezes`, `one-connection-goes-dark` | broken | Held. No rule demands it under load |
| P36 | Other faults cost only time | C: `everything_settles` 64. A: `easy_migrations_complete` 195 | `dead-destination-pins-the-vm`, `drain-hangs-between-two-controllers` | broken | Held |
| P37 | Everything settles | C: `everything_settles` 64. A: `everything_settles` 2,779, `nothing_is_left_at_the_end` 432 | `right-disk-stops-the-controllers` | broken | Held, once `hung-checkpoint-keeps-a-host-from-draining` was fixed |
| P38 | A drain's last state is true | C: `empty_means_empty` 558, `answers_never_go_back` 225,502. A: `finished_drains_are_empty` 115, `drain_states_match_the_counts` 200 | `drain-finishes-with-a-vm-on-the-host`, `drain-finishes-beside-a-deleted-vm` | broken | Held |
| P39 | A cordoned host is given nothing | A: `drained_hosts_are_cordoned` 7,821 | `vm-lands-on-a-cordoned-host` | broken | Held. An attempt that has no time to start again still lands |
| P40 | Safe to reboot means empty | C: `empty_means_empty` 558. A: `hosts_called_safe_stay_empty` 7,664, `safe_hosts_have_no_vm_process` 438 | | held | Held |
| P41 | Only its owner lifts a cordon | A: `only_its_owner_lifts_a_cordon` 11,496 | `drain-takes-another-scripts-cordon` | broken | Held |
| P42 | A drain's limits hold | A: `drain_limits_hold` 4,198, `paused_drains_start_nothing` 1,307, `final_reasons_are_not_retried` 1,078 | `tests/cli/test_drains.py` | not checked | **Not kept in full** then: a dry run could miss a VM that had just paused (`dry-run-overlooks-a-pause-that-has-just-begun`, fixed since). The fleet's limit and dry runs are not checked under faults |
| P43 | Caps hold | A: `caps_hold` 711 | `second-drains-cap-is-ignored`, `new-cap-is-ignored` | broken | **Not kept in full**. The rule held, but a paused VM, and a host with no controller, can exceed a cap |
| P44 | Progress is true | C: `progress_never_falls` 68,143. A: `progress_never_falls` 39,995, `progress_is_full_only_when_done` 42,668 | `least-time-left-is-too-high`, `progress-falls` | broken | **Not kept in full**. `least_seconds_left` could not be made true, and was removed. The rest held |
| P45 | No host is overbooked | C: `moves_and_slots_are_not_shared` 10,372. A: `hosts_are_never_overbooked` 7,684 | `small-vm-overfills-its-destination`, `CgroupTest.*` | not checked | Held. Memory, not under faults |
| P46 | Reads never go back | C: `answers_never_go_back` 225,502. A: `reads_never_go_back` 156,118 | `cut-off-controller-answers-from-the-past` | broken | Held |
| P47 | An accepted change is never lost | C: `changes_are_made_once` 25,329, `vms_come_and_go_as_asked` 5,523. A: `nothing_accepted_is_lost` 3,084 | `accepted-vm-end-is-forgotten`, `abandoned-store-outranks-its-successor`, `restarted-controller-drops-an-adoption`, `late-fence-undoes-a-removal` | broken | Held |
| P48 | A key makes one change | C: `changes_are_made_once` 25,329. A: `repeats_get_the_same_answer` 12,173, `changes_are_made_once` 74 | `repeat-is-told-not-found` | broken | **Not kept in full** then: on a slow link, the command line could miss a change that was made in its first 200 ms (`command-misses-a-change-as-it-sets-out`, fixed since) |
| P49 | A refusal changes nothing | C: `changes_are_made_once` 25,329, `no_copy_is_ended_without_cause` 456. A: `statuses_are_documented` 50,959 | `refused-delete-ends-the-vm` | broken | Held |
| P50 | A name has one VM | C: `vms_come_and_go_as_asked` 5,523, `one_copy_runs` 876. A: `a_name_is_given_once` 853, `a_freed_name_has_no_copy` 162 | `name-is-given-twice-after-a-restore`, `late-fence-outlives-a-restore`, `name-is-given-twice-after-a-rollback`, `silent-controller-holds-a-restarted-new-host`, `deleted-vm-runs-on-after-a-second-restore` | broken | **Not kept in full**. The name of a VM on a host that the backup never knew can be given out again. |
| P51 | `RUNNING` and `FAILED` are true | C: `everything_settles` 64. A: `guests_answer_at_the_end` 432 | `tests/incidents/test_a_host_that_cannot_start_vms.py` | held | Held. Under load, only once faults have healed |
| P52 | Watches miss nothing | A: `watches_go_forward` 39,472, `watches_miss_nothing` 11,669 | `watch-goes-silent-for-ever` | broken | Held |
| P53 | The audit trail is whole | C: `changes_are_made_once` 25,329, `only_operators_change_anything` 1,555. A: `changes_are_made_once` 74 | | held | Held, once `creation-is-not-audited` was fixed. Its order, and the day: not checked |
| P54 | Removing a host | C: `no_copy_is_ended_without_cause` 456 | `tests/incidents/test_hosts_are_retired_and_renamed.py` | held | Held |
| P55 | The command line's exit codes | None | `drain-exits-0-for-an-undrained-host`, `tests/cli`, `drain-trusts-a-fence-from-the-backup` | broken | Held. Not under faults |
| P56 | Nothing depends on a wall clock | A: `deadlines_are_kept` 1,923, `reads_never_go_back` 156,118 | `member-that-boots-in-1970-keeps-the-store-down` | not checked | Held. etcd's own clock: not checked |
| P57 | The store outlives a minority | C: `everything_settles` 64. A: `everything_settles` 2,779 | `one-slow-member-keeps-the-store-down` | broken | **Not kept in full**. [Some faults on most members at once](../docs/limits.md#while-the-store-recovers) need an operator |
| P58 | No second founder | C: `slots_are_linearizable` 30,421 | `last-disk-of-three-founds-the-store`, `tests/incidents/test_store_with_the_wrong_disks.py`, `abandoned-store-outranks-its-successor` | broken | Held |
| P59 | A wrong store changes nothing | C: `a_wrong_store_takes_no_change` 90, `no_copy_is_ended_without_cause` 456 | `tests/incidents/test_store_comes_up_empty.py` | not checked | Held |
| P60 | A backup is of one moment | C: `slots_are_linearizable` 30,421 | `large-store-cannot-be-backed-up` | held | Held |
| P61 | A restore ends no VM and runs none twice | C: `one_copy_runs` 876, `no_copy_is_ended_without_cause` 456, `slots_are_linearizable` 30,421. A: `one_copy_runs` 3,357 | `late-write-of-a-restore-empties-the-store`, `host-is-up-before-it-has-reported` | broken | **Broken**: `rejoined-host-falls-silent-and-hides-a-vm` |
| P62 | A rollback is noticed | C: `everything_settles` 64 | `rollback-forgets-a-fence`, `rollback-unnoticed-though-most-hosts-saw-it`, `most-voters-miss-a-migration` | broken | **Broken**: `removed-voters-come-back` |
| P63 | Disagreements are kept and listed | C: `no_copy_is_ended_without_cause` 456, `everything_settles` 64 | `frozen-copy-is-not-listed` | broken | Held |
| P64 | `vm recover` and `vm adopt` | C: `slots_are_linearizable` 30,421, `one_copy_runs` 876 | `frozen-copy-is-not-listed`, `two-paused-copies-block-each-other` | broken | **Not kept in full**. A rollback can bring back a false adoption that had been corrected (`renewal-revives-a-corrected-choice`) |
| P65 | Earlier journals are kept | C: `slots_are_linearizable` 30,421 | `earlier-journal-twice` | held | Held |
| P66 | A word holds in one generation | C: `one_copy_runs` 876, `no_copy_is_ended_without_cause` 456 | `fence-of-a-lost-run-hits-a-new-one`, `repeated-recover-outlives-a-restore`, `late-fence-outlives-a-restore` | broken | Held. Seed 370600 broke it, before `late-fence-outlives-a-restore` was fixed |
| P67 | A restore waits for no absent host | C: `everything_settles` 64 | `restore-strands-hosts-on-a-controller` | broken | **Not kept in full**. A host that is away and not fenced holds up every recovery and every new name |
| P68 | A full store or disk harms no VM | None | `history-is-never-compacted-again`, `hung-disk-stops-every-cleanup`, `full-store-stops-a-restarted-controller`, `Recovery.*` | broken | Held. Not under load |
| P69 | Only its own prefix of a stock etcd | None | `SharedEtcdTest.*`, `tests/store/test_stock_etcd.py` | not checked | Held |
| P70 | The runbook works | C: `everything_settles` 64 | `right-disk-replays-old-fences`, `host-is-up-before-it-has-reported`, `tests/cli/test_runbook.py` | broken | Held |
| P71 | Certificates and roles | C: `only_operators_change_anything` 1,555 | `tests/security/test_every_connection.py` | not checked | Held. Under faults, only the API |
| P72 | Revocation and expiry | None | `revoked-certificate-is-sent-a-vm`, `new-certificate-is-never-used`, `tests/incidents/test_certificates_that_end.py` | broken | `revoked-certificate-works-until-a-host-attaches` has been fixed since. Not under load |
| P73 | A host that was taken over | None | `taken-over-host-has-a-vm-started-twice`, `taken-over-host-claims-a-vm-that-has-left`, `reinstalled-host-starts-a-claimed-vm`, `tests/incidents/test_a_host_that_was_taken_over.py` | broken | **Broken**: `taken-over-host-sends-a-vm-that-has-left`, `rebooted-host-starts-a-claimed-vm`. During a restore it can also hold the record of such a VM, until an operator adopts the real copy. Not under load |
| P74 | Each caller is bounded | None | `revoked-viewer-passes-no-doorkeeper`, `host-grows-every-controller`, `tests/security/test_hostile_requests.py` | broken | Held. Not under load |
| P75 | Other accounts on a host | None | `local-user-keeps-the-agent-out` | broken | **Broken**: `local-user-keeps-the-first-changed-agent-out`, `long-list-of-locks-delays-an-agent`. Reading and driving a VM: not checked |
| P76 | Metrics and alerts are true | None | `full-store-is-called-healthy`, `stuck-drain-raises-no-alert`, `tests/monitoring` | broken | Held. A pause in which both agents restart has no figure. Not checked under faults |

## A later round, on 8fa667c

Each seed was new and ran once, on 32 cores, beside a full run of the tests. No rule was broken. The audit's other shapes were not run.

| Run | Seed | Load, at its start and end | What it covered |
| --- | --- | --- | --- |
| `check-promises` | 1081200 | 97, 222 | No case of P23 |
| `check-promises` | 1081201 | 97, 222 | 37 cases of P23, and none of `outcomes_outlive_a_restore` |
| The audit | 1081202 | 97, 236 | 92 faults, 239 moves |
| `--restores` | 1081203 | 236, 349 | 82 faults, only 16 moves |
| `--contested` | 1081204 | 222, 358 | 104 faults, 63 moves |
| `faults.toml` | 1081205 | 222, 354 | 48 faults, 482 moves |
| `drain.toml` | 1081206 | 349, 344 | 200 moves, and no pause over 95 ms |

A second reading of the changes since dec5fe2 found these, all open on that commit:

- The audit excuses a move that makes room for any other VM once a host is destroyed in the run, which the ordinary shape always plans.
  It also excuses every cancel of such a move, without asking whether the room was still needed.
- `scripts/test` counts verdicts in files. On a full disk, with a build that failed, it printed "0 passed, 0 failed" and exited with 0.
- `says_less_than_the_last` keeps a refusal by another host than the last one tried. With one host short of memory, another whose migration
  port was silent, and a deadline of 2 s, a drain ended after 8 migrations with `no_capacity`, and named only the first.

Since then such a run of `scripts/test` fails, and an offer that had over a quarter of the deadline keeps its own reason.

## A round on 0.4.0, at c35d742d

Each seed was new and ran once, on 12 cores of a machine whose load was 80 to 160. Every run of the recorder had three real guests.

| Run | Seeds | Rules that broke |
| --- | --- | --- |
| `check-promises` | 1101105, 1101111 | None |
| The audit: ordinary, `--restores`, `--contested`, `--capped` | 1101104, 1101109, 1101114, 1101117 | None, in 397 faults and 548 moves |
| The recorder: `all` | 1101101 | 1 below |
| `rollbacks`, `storage`, `upgrade`, `restores` | 1101107, 1101108, 1101113, 1101116 | None |
| `rollout` | 1101103, 1101110 | 1 in both, and 2 in the first |
| `last-resorts` | 1101102, 1101106, 1101112, 1101115 | 3, 4 and 5, in that order; none in the last |

1. `late_requests_are_refused`. A late `PauseDrain` or `RevokeCertificate` asked for what was so already, which the manual allows.
2. `a_rollout_ends_once_faults_heal`. The recorder's own operator had paused the rollout's drain, and never resumed it; now it does. It also showed a gap in Baton:
   that rollout stood for 247 s with no `waiting_for`, and no reason on its host. Only the drain said why.
3. `events_of_crashes_are_true`. A guest was started as its host's mount hung and then failed, so its process ended before it had run. The event was true, and the rule
   did not know that cause. It now allows it, only for a real guest's process that has not run, under a fault of that host's storage.
4. `everything_settles`. **Not explained.** A guest with two emulated processors was started, and never answered. Its kernel reported an RCU stall and a lost timer on its second
   processor, early in its boot and before any migration. Plain QEMU booted the same kernel over 500 times beside these runs, with no devices, and never hung.
   So the emulator is suspected, but was not shown to be at fault.
5. `a_broken_link_fails_no_easy_migration`. A real guest with a budget of 100 ms was refused with `pause_budget`, since it was predicted to need 102 ms. The prediction rests on
   measured times, and the load was about 150. Its next two completed pauses took 100 and 208 ms.

The recorder gained rules for recent reads, a rollout's changed window, last resorts and `SetVmSpec`. Each fails on a doctored record. Nine of the runs had 47,641 recent reads and
198 changes of a window. Only 9 answers were behind a confirmed change, by 2.98 s at most, so the bound of 4 s was never approached. Another 802 reads had their token refused after a restore or a rollback.

Last resorts are thinly covered: two long pauses and one restart succeeded, and seven others failed, three of them for lack of room. A livelocked VM got no long pause in three tries: one from a legacy source, as designed, and two that ended as `stalled`, which were not looked into. `a_rollout_keeps_its_limits` now goes by the widest
limit so far once a window has been changed, and the new rule judges the rest. The rules on ended processes and reboots accept a restart that the owner allowed.

Not run: `--peak`, `--lopsided`, `--tenants`, and any rollout across cells. No rule looks at compression, shared memory, deleted claims or the storage's mark, other than through guests' data.

## A zone in the recorder, on 92ab9119

**The design.** The recorder's site, faults and rules all assume one cluster. We could have given every name a cell, or run the whole recorder once for each cell. We chose the second:
each cell is a process with its own namespaces and record, so all 95 older rules judge it, and the zone's rules take what a cell did from that cell's own clients and never from the commands under test.
The cells then have the same hosts' names, which also shows whether a command mistakes one for another. A worker's command is a connection to its cell, so the record has when it really died.

Four older rules had to allow for a zone. The audit trail's count leaves out the zone's operator. A failed maintenance may cause a failed host's event. A cell's own `max_hosts`
keeps changing, so the zone's rule judges the sum in its place. A read through `baton-zone` has no token. Each of the nine new rules fails on a doctored record.

**`--mix upgrade` upgraded less than its name said.** Only three agents began as 0.3.0, under new controllers and a new store. Now all 13 nodes do, and are upgraded in the manual's order.

Each seed was new and ran once. The load was 80 to 175 on 32 cores, and nearly half of the machine's time was stolen.

| Run | Seed | Rules that broke |
| --- | --- | --- |
| `cells` | 1401001 | 1, 2, 3 and 4 below, and two mistakes of the unfinished recorder |
| `cells` | 1401002 | 1, 2, 5 |
| `cells` | 1401004 | 5, 6 |
| `cells`, three faults at once in each cell | 1401005 | 1, 2, 5, 7 |
| `upgrade` | 1401003 | It did not start, since 0.3.0 had not been built |
| `upgrade` | 1401006 | None |

No zone exceeded its limit, every halt that could be judged had spread, and no answer lacked a cell without saying so.

1. `every_pause_fits`, and in two runs `pauses_fit_the_budget`: pauses of up to 479 ms, against 300. Promise 5 assumes that both hosts get processor time.
2. `a_zones_rollout_maintains_every_host`: one or two hosts were still emptying 240 s after the faults. In the two runs that we traced, `real-0`, which outwrites its link, was refused again and again, with true reasons. The rule and the workload are unchanged.
3. `a_broken_link_fails_no_easy_migration`: two moves of a real guest missed their deadline, one starved of processor time and one after six undone pauses.
4. The second of those ended as "time ran out before host-5 accepted the VM", and blamed a sound host for an attempt that had half a second. **A bug, since fixed**: the earlier failure now stands.
5. `watches_miss_no_ending`: the recorder's own client read too slowly for its watch's deadline. In the four watches that we traced, what it lacked came after all that it had read.
6. `recent_reads_keep_their_bound`: the recorder joined the pages of one list, and took the whole for a strict read because a later host was called safe to reboot. The record lacks the page's size, so that is
   the likely cause and not the proven one. Each page is now a read of its own.
7. **QEMU 10.0.2 aborted a guest with two emulated processors**, 13 s into its first boot, before any migration and with no fault of its host: `iotlb_to_section: Assertion 'section_index < d->map.sections_nb' failed`.
   That is in the emulator's own TLB. Baton reported the crash and started the guest again. Three rules broke, rightly. It was not repeated.

| The simulator | Seeds, in runs that begin 100,000 apart | Covered | Failures |
| --- | --- | --- | --- |
| Ordinary | 21 runs from 1450000001 | 478,936 migrations | None |
| `--rollouts` | 11 runs from 1430000001 | 221,896 migrations, in the ten that ended | **1430100059 never ended**: [the planner spun](vms-that-are-down.md#a-planner-that-spun). Fixed |
| `--store-mistakes` | 20 runs from 1410000001 | 10,000 seeds | None |

A core ran about 160 migrations a second, 122 with rollouts, or 3.5 seeds that lose records.

## The last check, on 03d12d68 and e218d71b

The two differ in one line of the controller. Each seed was new and ran once, beside the project's full test run, at a load of 17 to 270 on 32 cores. Every run of the recorder had three real guests in each cluster.

| Commit | Run | Seed | Rules that broke |
| --- | --- | --- | --- |
| 03d12d68 | `cells` | 1402001 | 1 below |
| 03d12d68 | `upgrade` | 1402002 | None |
| 03d12d68 | `all` | 1402003 | 2, 3 |
| e218d71b | `cells` | 1403001 | 1, 4 |
| e218d71b | `last-resorts`, `restores`, `storage` | 1403002, 1403003, 1403004 | None |
| e218d71b | `upgrade` | 1403005 | 5 |
| e218d71b | `all` | 1403007 | 6 |
| e218d71b | `rollbacks`, after one storm | 1403009 | None |
| e218d71b | `check-promises` | 1403006, 1403008 | None. Neither had a case of P23 |

Nothing confirmed was lost, and no VM ran twice. No zone exceeded its limit, every halt that could be judged had spread, and no answer lacked a cell without saying so.

1. `a_zones_rollout_maintains_every_host`. **Neither rollout ended.** Each had one host of 21 blocked, with a true reason. In the first, a VM whose devices keep regrowing was on a legacy host, and was refused 20 times.
   In the second, a group of four that spreads over racks had one VM in each of the four racks, and the host was alone in its rack. Baton promises to move neither, so the rule asks too much of this workload, which is that of
   `--mix rollout`. It is unchanged. Of six runs of `cells`, only 1401004 ended its rollout, and none was free of broken rules.
2. `each_migration_is_counted_once`. **A bug, and open.** The controllers counted 33 failures, and 32 were listed. The planner was frozen for 7 s, its successor ended a migration and counted it, and the first counted
   one more of that reason as it thawed. By the code, a planner notes a migration as its own to count when it sends the ending, and keeps that note if the write fails. It was seen once, too late for a fix or a test.
3. `late_requests_are_refused`. A late `RevokeCertificate` asked for what was so already, which the manual allows.
4. `watches_miss_no_ending`. The watch that we looked at lasted 1.3 s, at a load of about 200. That looks like the slow client of the round before, but was not traced.
5. `every_pause_fits`. A real guest's undone pause took 176 ms of 100, at a load of over 220.
6. The emulator's assertion again, which broke three rules: the same guest with two processors, 2.3 s into a boot, with no fault of its host. So it came in two of the 15 runs of these two rounds, both times during a boot.

| The simulator | Commit | Seeds, in runs that begin 100,000 apart | Covered | Failures |
| --- | --- | --- | --- | --- |
| Ordinary | 03d12d68 | 7 runs from 1550000001 | 119,735 migrations | None |
| Ordinary | e218d71b | 10 runs from 1650000001 | 171,501 migrations | **1650500156** |
| `--rollouts` | 03d12d68 | 7 runs from 1530000001 | 55,238 migrations | None |
| `--rollouts` | e218d71b | 8 runs from 1630000001 | 106,406 migrations | None |
| `--store-mistakes` | 03d12d68 | 9 runs from 1510000001 | 1,800 seeds | None |
| `--store-mistakes` | e218d71b | 11 runs from 1610000001 | 2,750 seeds | None |

In 1650500156 an easy VM was still being copied after 6 calm seconds. Its host sent about 380 KB/s, named the network as its limit, and saw round trips of 35 ms where the least was under 1 ms. Why was not traced.
The seed fails in the same way on 92ab9119. It is open.

**The goals were missed.** They were 5 million migrations, a million with rollouts and 20,000 seeds that lose records, which take about 13 core-hours. With the round before, the searches covered 770,172, 383,540 and 14,550.
The recorder's other mixes were not run.
