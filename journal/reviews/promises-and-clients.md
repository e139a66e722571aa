# The check of the promises on 14ffe45

The programs were unchanged, and every node was a process of its own. Other work kept the 32 cores at a load of 25 to 185. Each seed was new,
and ran once. `--peak 2000` was not run. Bugs that other tests found on this commit are not counted here.

- **C**, `scripts/check-promises`: 22 runs, 99,029 API calls, 107,206 confirmed writes, 1,233 faults, 52 restores and rollbacks.
- **A**, `scripts/audit` in every other shape: 34 runs, 2,951 faults, 281,453 API calls, 1,011,068 guest calls, 8,419 moves.
- **M**, a check of the command line, watches, pages, the audit trail and gauges, under C's faults: 9 runs, 386 faults.
- **O**, a random operator on five crowded hosts in two pools, who fences, removes, restores, adopts and drains. Lists, filters, pages,
  gauges, the web page and the guests must then agree: 14 runs, 2,459 commands, 191 faults, 70 restores.

M and O are not in the repository.

- Held: 45.
- **Broken**, newly: 19 (P3, P12, P17, P27, P33, P38, P41, P42, P45, P47, P48, P50, P52, P55, P61, P63, P64, P70, P76).
- **Broken**, by a known bug: 7 (P23, P28, P57, P62, P72, P73, P75).
- **Broken**, as limits.md says: 5 (P4, P10, P13, P43, P67).

## Runs that failed

- **A 732003 (`--lopsided`) broke P10.** One pause of 343 was undone, and took 119 ms of 100, with no fault on its hosts. The watchdog was due
  after about 75 ms and ran after 92, and the devices took 27 ms more to resume, although all had real-time priority. Afterwards a probe that only
  sleeps, at real-time priority on each core, woke over 20 ms late 1,261 times in about 45 minutes, and once 231 ms late. So this machine
  does hold up such a process for that long. The probe did not run during that pause, so the cause is **likely, and not proven**.
- **A 732011 (`--restores`) crashed after 20 s: a bug in the check.** A line of its history did not parse, just after an agent was killed. The kernel ends a
  write between two pages if the writer is being killed, and the next event then shares that line. That history was lost with its sandbox, but
  `killed-writer-tears-the-history` gives the same error within 26 kills, 3 times of 3. The workload runner has the same readers.
- **O failed on `baton_vms_missing`**: `deleted-vm-is-counted-as-missing`. Its `web` failures in 735006 were a count of hosts that was one too low:
  `removed-voters-are-miscounted`. Its `slots` failure in 735007 was the record of a dead VM beside three that ran, and so no
  overbooking, but it led to `unrecorded-vms-take-no-slots`.
- **O 735013 was the check's mistake.** A restore brought back a finished drain and its cordon, on a host that had since been given back and had
  taken a VM. A drain's state describes the past, and the host was rightly listed as unsafe.

## New bugs

Most were found by reading the code, and not by the runs under load. Each script showed its bug 3 times of 3, and passed 3 times without its trigger.

| Script | Breaks | What happens |
| --- | --- | --- |
| `late-delete-ends-the-adopted-copy` | P3, P17, P70 | **Lost data.** A deletion that arrives late ends the copy that was adopted after it, as the runbook advises |
| `unlisted-frozen-copy-runs-twice` | P12, P61, P63, P64 | After a restore, a frozen copy is cut off the end of its host's list, so `vm recover` is accepted, and the VM runs twice |
| `unlisted-copy-gives-its-name-twice` | P50, P63 | After a restore, a host's list of unrecorded VMs is cut short, and a name is given out twice with every host up |
| `repeated-create-answers-with-another-vm` | P48 | A repeated creation returns another VM of that name, whose etag then deletes it |
| `drain-exits-0-for-a-removed-host` | P55 | `baton drain` exits with 0 for a removed name whose machine runs VMs |
| `empty-drain-name-lifts-every-cordon` | P41 | `undrain --drain ""` lifts other scripts' cordons |
| `late-drain-undoes-a-cancel` | P33 | A drain that arrives late starts again what has been cancelled since |
| `delete-succeeds-though-an-adoption-undid-it` | P47, P50 | `vm delete` exits with 0 although an adoption withdrew it, and the copy runs on |
| `unrecorded-vms-take-no-slots` | P45 | After a restore, a host of two slots runs three VMs |
| `refused-watch-stays-silent` | P52 | A watch that a controller refuses prints nothing, and never ends |
| `retry-hides-a-long-pause` | P76 | A guest stands still for over 2 s, and is reported as paused for 2 ms, with no alert |
| `down-of-a-copy-ends-the-original` | P55 | `baton down` of a copied directory ends the original cluster |
| `fenced-source-is-said-to-keep-its-vm` | P27 | A VM is said to "stay on" a host that is powered off |
| `dry-run-finds-no-room-though-there-is` | P42 | A dry run finds no room for a VM that the drain then moves |
| `drain-is-incomplete-though-every-vm-has-left` | P38 | A host is undrained during a handover, and the drain says that it left that VM behind |
| `example-drains-a-host-that-was-given-back` | P48 | The example client drains a host that was given back while its first read waited |
| `removed-voters-are-miscounted` | P76 | The gauge of hosts that are up says 1.8e19 |
| `deleted-vm-is-counted-as-missing` | P76 | An alert goes on paging for a VM that has been deleted |
| `incomplete-drain-is-not-counted` | P76 | A drain that left an unrecorded VM behind is not counted |
| `web-page-leaves-out-a-long-pause` | P76 | The web page leaves out the pauses of failed migrations |

## The scripts of known bugs

The list of promises names 50 scripts of bugs that have since been fixed. 50 were run, and 50 passed.
Of the 15 that are open, 11 showed their bug. These depend on timing, and did not in one run: `many-device-processes-overrun-a-small-budget`, `short-queues-lose-pauses`, `short-queues-lose-longer-pauses`.
`long-list-of-locks-delays-an-agent` was not run, since it slows all else on the machine.

## The 76 promises

"Held" means that no check in its row failed. The counts are cases.

| | Promise | Result | Checked by | Notes |
| --- | --- | --- | --- | --- |
| P1 | A fault never costs a right answer | Held | C `slots_are_linearizable` 112,950; C `answers_never_go_back` 802,036; A `reads_never_go_back` 846,864; scripts of its old bugs: 2 of 2 pass |  |
| P2 | An old or empty disk catches up first | Held | C `slots_are_linearizable` 112,950; A `nothing_accepted_is_lost` 14,106; scripts of its old bugs: 1 of 1 pass |  |
| P3 | Confirmed data is never lost | **Broken**, newly | C `slots_are_linearizable` 112,950; C `vms_come_and_go_as_asked` 22,969; A `nothing_accepted_is_lost` 14,106; scripts of its old bugs: 3 of 3 pass | New: `late-delete-ends-the-adopted-copy`. Known, and shown again: `later-erasure-hides-a-bad-copy` |
| P4 | Nothing waits for what can be done without | **Broken**, as limits.md says | C `everything_settles` 277; scripts of its old bugs: 2 of 2 pass | By hand: with three hosts off and only its own back, a VM stayed down for the 20 s watched. It ran 0.7 s after a second host returned |
| P5 | Every latest request is answered | Held | C `no_switchover_before_the_state_is_loaded` 928; A `latest_request_answered` 23,753 |  |
| P6 | All declared state is loaded | Held | C `no_switchover_before_the_state_is_loaded` 928; A `declared_state_loaded` 44,548 |  |
| P7 | Stale acknowledgments are ignored | Held | A `latest_request_answered` 23,753 | An answer to no request: not checked |
| P8 | Slow is neither ready nor failed | Held | C `no_switchover_before_the_state_is_loaded` 928; A `easy_migrations_complete` 847 |  |
| P9 | Legacy peers | Held | A `declared_state_loaded` 44,548; A `reasons_are_true` 2,389 | By hand: `legacy_regrowth` came after 5.3 s of 10, and 10.5 s of 20 |
| P10 | Pauses fit their budget | **Broken**, as limits.md says | A `pauses_fit_the_budget` 8,277; A `only_a_handover_stretches_a_pause` 850; A `haste_is_given_back` 5,163 | Seed 732003. By hand: 12 moves paused for 3 to 5 ms, with at most 24 ms between a client's answers |
| P11 | Corrupt state is never run | Held | A `moves_keep_the_state` 8,419; A `reasons_are_true` 2,389 | The four tries: not checked |
| P12 | At most one copy runs | **Broken**, newly | C `one_copy_runs` 2,944; A `one_copy_runs` 15,087; scripts of its old bugs: 3 of 3 pass | New: `unlisted-frozen-copy-runs-twice`. Known, and shown again: `removed-voters-come-back` |
| P13 | One host resumes it | **Broken**, as limits.md says | C `everything_settles` 277; A `every_vm_resumes` 12,988; scripts of its old bugs: 1 of 1 pass | By hand: as P4. It then resumed once, with its write |
| P14 | State is identical | Held | C `state_is_identical` 34; A `moves_keep_the_state` 8,419; A `state_matches_the_reference` 21,243 |  |
| P15 | It resumes from the best source | Held | C `slots_are_linearizable` 112,950; A `live_copies_are_preferred` 3,329; A `no_confirmed_step_is_undone` 19,148 | By hand: `started_from` said replay and migration when it should |
| P16 | Losing a program stops no VM | Held | C `no_copy_is_ended_without_cause` 1,551; A `one_copy_runs` 15,087 | Upgrades: not checked |
| P17 | The only copy is never ended | **Broken**, newly | C `no_copy_is_ended_without_cause` 1,551; scripts of its old bugs: 3 of 3 pass | New: `late-delete-ends-the-adopted-copy` |
| P18 | A second agent is kept out | Held | scripts of its old bugs: 1 of 1 pass | Not under load |
| P19 | A fence hits only its run | Held | C `no_copy_is_ended_without_cause` 1,551; C `everything_settles` 277; scripts of its old bugs: 3 of 3 pass |  |
| P20 | A handover in doubt settles | Held | C `everything_settles` 277; A `everything_settles` 12,561 |  |
| P21 | Slots are linearizable | Held | C `slots_are_linearizable` 112,950; A `slots_are_linearizable` 1,000,143; scripts of its old bugs: 1 of 1 pass |  |
| P22 | `not-running` has done nothing | Held | C `slots_are_linearizable` 112,950 |  |
| P23 | Guests answer within 3 s of a heal | **Broken**, by a known bug | C `guests_answer_soon_after_the_last_heal` 348; A `every_vm_resumes` 12,988; scripts of its old bugs: 1 of 1 pass | Known, and shown again: `whole-store-and-host-restart-slowly`. By hand: a write was confirmed 0.3 s after a restore (once) |
| P24 | A hung device does not hold up its guest | Held | A `every_vm_resumes` 12,988; scripts of its old bugs: 1 of 1 pass |  |
| P25 | A throttle keeps to its ceiling | Held | C `failed_means_clean` 657; A `a_throttle_needs_leave` 3,142; A `nothing_is_left_at_the_end` 2,115; scripts of its old bugs: 1 of 1 pass | By hand: a ceiling of 60% was reached, kept and lifted. Slices of 10 ms: not checked |
| P26 | No switchover after the deadline | Held | C `completed_means_moved_in_time` 1,333; A `deadlines_are_kept` 8,482; scripts of its old bugs: 1 of 1 pass |  |
| P27 | A failure's reason is true | **Broken**, newly | C `failed_means_clean` 657; A `reasons_are_true` 2,389; scripts of its old bugs: 2 of 2 pass | New: `fenced-source-is-said-to-keep-its-vm`. By hand: of four advised pause budgets, three moved the VM; the fourth VM was too slow for its deadline |
| P28 | Livelocks are reported, easy VMs are not refused | **Broken**, by a known bug | A `easy_migrations_complete` 847; scripts of its old bugs: 1 of 1 pass | Known, and shown again: `long-pause-with-more-state-keeps-the-turn`. By hand: a livelock was `stalled` at 5.9 to 6.0 s of 12 s, 3 of 3 |
| P29 | Completed only once it runs | Held | C `completed_means_moved_in_time` 1,333; A `completed_only_once_it_runs` 8,397 |  |
| P30 | Failed only when clean and not moved | Held | C `failed_means_clean` 657; A `failed_only_when_clean` 7,573; A `failed_means_not_moved` 2,389; A `failure_leaves_nothing_behind` 1,295; scripts of its old bugs: 2 of 2 pass |  |
| P31 | Settings are taken only while it runs | Held | C `what_is_over_stays_over` 279; A `no_settings_once_it_is_over` 3,332; scripts of its old bugs: 1 of 1 pass | By hand: a lower budget, deadline and allowance were each obeyed in mid-flight |
| P32 | An outcome never changes | Held | C `answers_never_go_back` 802,036; C `outcomes_outlive_a_restore` 390; A `reads_never_go_back` 846,864; M 447; scripts of its old bugs: 1 of 1 pass |  |
| P33 | A cancel is obeyed | **Broken**, newly | C `what_is_over_stays_over` 279; A `cancels_are_obeyed` 748; M 37; scripts of its old bugs: 1 of 1 pass | New: `late-drain-undoes-a-cancel` |
| P34 | One migration a VM, to a suitable host | Held | C `moves_and_slots_are_not_shared` 45,916; A `destinations_are_suitable` 51,059 | O: no VM left its pool in 14,277 looks |
| P35 | A lost link or destination is retried | Held | scripts of its old bugs: 1 of 1 pass | Not under load |
| P36 | Other faults cost only time | Held | C `everything_settles` 277; A `easy_migrations_complete` 847; scripts of its old bugs: 2 of 2 pass |  |
| P37 | Everything settles | Held | C `everything_settles` 277; A `everything_settles` 12,561; A `nothing_is_left_at_the_end` 2,115; scripts of its old bugs: 1 of 1 pass |  |
| P38 | A drain's last state is true | **Broken**, newly | C `empty_means_empty` 1,544; C `answers_never_go_back` 802,036; A `finished_drains_are_empty` 763; A `drain_states_match_the_counts` 1,092; O 12,419; scripts of its old bugs: 1 of 1 pass | New: `drain-is-incomplete-though-every-vm-has-left` |
| P39 | A cordoned host is given nothing | Held | A `drained_hosts_are_cordoned` 40,329; scripts of its old bugs: 1 of 1 pass |  |
| P40 | Safe to reboot means empty | Held | C `empty_means_empty` 1,544; A `hosts_called_safe_stay_empty` 34,023; A `safe_hosts_have_no_vm_process` 1,860; M 101; O 2,493 |  |
| P41 | Only its owner lifts a cordon | **Broken**, newly | A `only_its_owner_lifts_a_cordon` 58,798; scripts of its old bugs: 1 of 1 pass | New: `empty-drain-name-lifts-every-cordon` |
| P42 | A drain's limits hold | **Broken**, newly | A `drain_limits_hold` 22,021; A `paused_drains_start_nothing` 7,746; A `final_reasons_are_not_retried` 4,590; M 4,385 | New: `dry-run-finds-no-room-though-there-is`. In 21 random fleets (seeds from 734001) the dry run and the drain both found the best placement. M checked the fleet's limit |
| P43 | Caps hold | **Broken**, as limits.md says | A `caps_hold` 4,108; scripts of its old bugs: 1 of 1 pass | By hand: 0.96 to 0.99 of the cap in five drains of tiny VMs, and 0.97 with a source cut off or no controller; but 1.69 when a second source began while the first was cut off |
| P44 | Progress is true | Held | C `progress_never_falls` 237,344; A `progress_never_falls` 209,255; A `progress_is_full_only_when_done` 221,332; M 21,913; O 31,113; scripts of its old bugs: 1 of 1 pass | By hand: 63 looks across a controller's restart had no fall and no early 100. `least_seconds_left` no longer exists |
| P45 | No host is overbooked | **Broken**, newly | C `moves_and_slots_are_not_shared` 45,916; A `hosts_are_never_overbooked` 34,052; O 16,216 | New: `unrecorded-vms-take-no-slots`. Memory: not checked |
| P46 | Reads never go back | Held | C `answers_never_go_back` 802,036; A `reads_never_go_back` 846,864; M 8,716; scripts of its old bugs: 1 of 1 pass |  |
| P47 | An accepted change is never lost | **Broken**, newly | C `changes_are_made_once` 100,351; C `vms_come_and_go_as_asked` 22,969; A `nothing_accepted_is_lost` 14,106; M 2,355; scripts of its old bugs: 1 of 1 pass | New: `delete-succeeds-though-an-adoption-undid-it` |
| P48 | A key makes one change | **Broken**, newly | C `changes_are_made_once` 100,351; A `repeats_get_the_same_answer` 58,413; A `changes_are_made_once` 367; M 707; scripts of its old bugs: 1 of 1 pass | New: `repeated-create-answers-with-another-vm`, `example-drains-a-host-that-was-given-back` |
| P49 | A refusal changes nothing | Held | C `changes_are_made_once` 100,351; C `no_copy_is_ended_without_cause` 1,551; A `statuses_are_documented` 281,453; M 10,437; scripts of its old bugs: 1 of 1 pass |  |
| P50 | A name has one VM | **Broken**, newly | C `vms_come_and_go_as_asked` 22,969; C `one_copy_runs` 2,944; A `a_name_is_given_once` 4,037; A `a_freed_name_has_no_copy` 707; scripts of its old bugs: 1 of 1 pass | New: `unlisted-copy-gives-its-name-twice`, `delete-succeeds-though-an-adoption-undid-it`. By hand, as limits.md says: a host that joined after the backup stayed away, and two VMs of one name ran |
| P51 | `RUNNING` and `FAILED` are true | Held | C `everything_settles` 277; A `guests_answer_at_the_end` 2,115; O 14,276 |  |
| P52 | Watches miss nothing | **Broken**, newly | A `watches_go_forward` 180,829; A `watches_miss_nothing` 56,055; M 34,294; O 45,804; scripts of its old bugs: 1 of 1 pass | New: `refused-watch-stays-silent` |
| P53 | The audit trail is whole | Held | C `changes_are_made_once` 100,351; C `only_operators_change_anything` 5,202; A `changes_are_made_once` 367; M 11,201 | M checked order and callers. The day: not checked |
| P54 | Removing a host | Held | C `no_copy_is_ended_without_cause` 1,551 | But see P55 |
| P55 | The command line's exit codes | **Broken**, newly | M 548; scripts of its old bugs: 1 of 1 pass | New: `drain-exits-0-for-a-removed-host`, `down-of-a-copy-ends-the-original` |
| P56 | Nothing depends on a wall clock | Held | A `deadlines_are_kept` 8,482; A `reads_never_go_back` 846,864 | etcd's own clock: not checked |
| P57 | The store outlives a minority | **Broken**, by a known bug | C `everything_settles` 277; A `everything_settles` 12,561; scripts of its old bugs: 1 of 1 pass | Known, and shown again: `joiners-keep-each-other-from-serving`, `three-joiners-keep-the-store-down`, `garbled-sector-inside-an-entry-stops-the-store` |
| P58 | No second founder | Held | C `slots_are_linearizable` 112,950; scripts of its old bugs: 1 of 1 pass |  |
| P59 | A wrong store changes nothing | Held | C `a_wrong_store_takes_no_change` 789; C `no_copy_is_ended_without_cause` 1,551 |  |
| P60 | A backup is of one moment | Held | C `slots_are_linearizable` 112,950 |  |
| P61 | A restore ends no VM and runs none twice | **Broken**, newly | C `one_copy_runs` 2,944; C `no_copy_is_ended_without_cause` 1,551; C `slots_are_linearizable` 112,950; A `one_copy_runs` 15,087; scripts of its old bugs: 2 of 2 pass | New: `unlisted-frozen-copy-runs-twice` |
| P62 | A rollback is noticed | **Broken**, by a known bug | C `everything_settles` 277; scripts of its old bugs: 1 of 1 pass | Known, and shown again: `removed-voters-come-back` |
| P63 | Disagreements are kept and listed | **Broken**, newly | C `no_copy_is_ended_without_cause` 1,551; C `everything_settles` 277; O 14,684; scripts of its old bugs: 1 of 1 pass | New: `unlisted-frozen-copy-runs-twice`, `unlisted-copy-gives-its-name-twice` |
| P64 | `vm recover` and `vm adopt` | **Broken**, newly | C `slots_are_linearizable` 112,950; C `one_copy_runs` 2,944; scripts of its old bugs: 1 of 1 pass | New: `unlisted-frozen-copy-runs-twice` |
| P65 | Earlier journals are kept | Held | C `slots_are_linearizable` 112,950 |  |
| P66 | A word holds in one generation | Held | C `one_copy_runs` 2,944; C `no_copy_is_ended_without_cause` 1,551; scripts of its old bugs: 2 of 2 pass |  |
| P67 | A restore waits for no absent host | **Broken**, as limits.md says | C `everything_settles` 277; scripts of its old bugs: 1 of 1 pass | By hand: an empty, unrelated host that was away held up `vm recover` and `vm create` |
| P68 | A full store or disk harms no VM | Held | scripts of its old bugs: 1 of 1 pass | By hand, seed 736000: hosts' data and run disks were filled 42 times, beside 9 power cuts and 55 migrations. None of 7,975 confirmed writes was lost. A full store: only by script |
| P69 | Only its own prefix of a stock etcd | Held |  | `tests/store/test_stock_etcd.py`: 4 passed. Not under load |
| P70 | The runbook works | **Broken**, newly | C `everything_settles` 277; scripts of its old bugs: 2 of 2 pass | New: `late-delete-ends-the-adopted-copy` |
| P71 | Certificates and roles | Held | C `only_operators_change_anything` 5,202 |  |
| P72 | Revocation and expiry | **Broken**, by a known bug | scripts of its old bugs: 1 of 1 pass | Known, and shown again: `revoked-certificate-works-until-a-host-attaches` |
| P73 | A host that was taken over | **Broken**, by a known bug | scripts of its old bugs: 1 of 1 pass | Known, and shown again: `taken-over-host-sends-a-vm-that-has-left`, `rebooted-host-starts-a-claimed-vm` |
| P74 | Each caller is bounded | Held | scripts of its old bugs: 1 of 1 pass | Not under load |
| P75 | Other accounts on a host | **Broken**, by a known bug | scripts of its old bugs: 1 of 1 pass | Known, and shown again: `local-user-keeps-the-first-changed-agent-out`. By hand: another account was denied the guest's socket, the data directory, and the VM's memory, descriptors and signals |
| P76 | Metrics and alerts are true | **Broken**, newly | M 36; O 96,947; scripts of its old bugs: 1 of 1 pass | New: `retry-hides-a-long-pause`, `removed-voters-are-miscounted`, `deleted-vm-is-counted-as-missing`, `incomplete-drain-is-not-counted`, `web-page-leaves-out-a-long-pause` |

## Every run

| Check | Seed | Result | |
| --- | --- | --- | --- |
| C  | 731000 | Held | 37 faults, 4,024 confirmed writes, 2 restores and rollbacks |
| C  | 731001 | Held | 43 faults, 4,050 confirmed writes, 5 restores and rollbacks |
| C `--faults 5` | 731002 | Held | 80 faults, 4,713 confirmed writes, 2 restores and rollbacks |
| C `--storm 8` | 731003 | Held | 65 faults, 9,745 confirmed writes, 2 restores and rollbacks |
| C  | 731004 | Held | 47 faults, 3,060 confirmed writes, 0 restores and rollbacks |
| C  | 731005 | Held | 46 faults, 3,395 confirmed writes, 3 restores and rollbacks |
| C `--faults 5` | 731006 | Held | 69 faults, 4,603 confirmed writes, 0 restores and rollbacks |
| C `--storm 8` | 731007 | Held | 50 faults, 5,953 confirmed writes, 2 restores and rollbacks |
| C  | 731008 | Held | 48 faults, 3,886 confirmed writes, 0 restores and rollbacks |
| C  | 731009 | Held | 48 faults, 4,368 confirmed writes, 2 restores and rollbacks |
| C `--faults 5` | 731010 | Held | 65 faults, 3,958 confirmed writes, 4 restores and rollbacks |
| C `--storm 8` | 731011 | Held | 60 faults, 7,047 confirmed writes, 6 restores and rollbacks |
| C  | 731012 | Held | 44 faults, 4,970 confirmed writes, 3 restores and rollbacks |
| C  | 731013 | Held | 48 faults, 4,836 confirmed writes, 4 restores and rollbacks |
| C `--faults 5` | 731014 | Held | 69 faults, 3,982 confirmed writes, 1 restores and rollbacks |
| C `--storm 8` | 731015 | Held | 63 faults, 6,977 confirmed writes, 1 restores and rollbacks |
| C  | 731016 | Held | 43 faults, 1,929 confirmed writes, 1 restores and rollbacks |
| C  | 731017 | Held | 59 faults, 5,396 confirmed writes, 2 restores and rollbacks |
| C `--faults 5` | 731018 | Held | 75 faults, 4,308 confirmed writes, 3 restores and rollbacks |
| C `--storm 8` | 731019 | Held | 65 faults, 7,222 confirmed writes, 4 restores and rollbacks |
| C  | 731020 | Held | 55 faults, 3,994 confirmed writes, 3 restores and rollbacks |
| C  | 731021 | Held | 54 faults, 4,790 confirmed writes, 2 restores and rollbacks |
| A  | 732000 | Held | 88 faults, 178 moves |
| A `--capped` | 732001 | Held | 89 faults, 58 moves |
| A `--contested` | 732002 | Held | 123 faults, 293 moves |
| A `--lopsided` | 732003 | **Failed** | 91 faults, 225 moves |
| A `--restores` | 732004 | Held | 89 faults, 171 moves |
| A `--tenants` | 732005 | Held | 70 faults, 75 moves |
| A `--peak 200` | 732006 | Held | 71 faults, 411 moves |
| A  | 732007 | Held | 68 faults, 410 moves |
| A `--capped` | 732008 | Held | 97 faults, 62 moves |
| A `--contested` | 732009 | Held | 108 faults, 290 moves |
| A `--lopsided` | 732010 | Held | 85 faults, 196 moves |
| A `--restores` | 732011 | **The check crashed**, and nothing was judged |  |
| A `--tenants` | 732012 | Held | 92 faults, 87 moves |
| A `--peak 200` | 732013 | Held | 70 faults, 214 moves |
| A  | 732014 | Held | 67 faults, 296 moves |
| A `--capped` | 732015 | Held | 77 faults, 66 moves |
| A `--contested` | 732016 | Held | 116 faults, 145 moves |
| A `--lopsided` | 732017 | Held | 88 faults, 193 moves |
| A `--restores` | 732018 | Held | 111 faults, 283 moves |
| A `--tenants` | 732019 | Held | 89 faults, 39 moves |
| A `--peak 200` | 732020 | Held | 75 faults, 600 moves |
| A  | 732021 | Held | 81 faults, 147 moves |
| A `--capped` | 732022 | Held | 77 faults, 76 moves |
| A `--contested` | 732023 | Held | 92 faults, 372 moves |
| A `--lopsided` | 732024 | Held | 91 faults, 271 moves |
| A `--restores` | 732025 | Held | 85 faults, 462 moves |
| A `--tenants` | 732026 | Held | 66 faults, 181 moves |
| A `--peak 200` | 732027 | Held | 90 faults, 608 moves |
| A  | 732028 | Held | 87 faults, 281 moves |
| A `--capped` | 732029 | Held | 63 faults, 40 moves |
| A `--contested` | 732030 | Held | 110 faults, 449 moves |
| A `--lopsided` | 732031 | Held | 63 faults, 299 moves |
| A `--restores` | 732032 | Held | 104 faults, 234 moves |
| A `--tenants` | 732033 | Held | 88 faults, 111 moves |
| A `--peak 200` | 732034 | Held | 90 faults, 596 moves |
| M  | 733000 | Held | 45 faults, 145 migrations |
| M  | 733001 | Held | 43 faults, 146 migrations |
| M  | 733002 | Held | 38 faults, 146 migrations |
| M  | 733100 | Held | 52 faults, 102 migrations |
| M  | 733101 | Held | 43 faults, 143 migrations |
| M  | 733102 | Held | 37 faults, 104 migrations |
| M  | 733103 | Held | 56 faults, 134 migrations |
| M  | 733104 | Held | 36 faults, 107 migrations |
| M  | 733105 | Held | 36 faults, 119 migrations |
| O | 735000 | Held | 128 commands, 12 power cuts, 4 restores |
| O | 735001 | Held | 184 commands, 13 power cuts, 1 restores |
| O | 735002 | **Failed**: `baton_vms_missing` | 143 commands, 12 power cuts, 5 restores |
| O | 735003 | **Failed**: `baton_vms_missing` | 125 commands, 14 power cuts, 6 restores |
| O | 735004 | **Failed**: `baton_vms_missing` | 192 commands, 13 power cuts, 4 restores |
| O | 735005 | Held | 206 commands, 21 power cuts, 5 restores |
| O | 735006 | **Failed**: `baton_vms_missing`, `web` | 120 commands, 8 power cuts, 3 restores |
| O | 735007 | **Failed**: `baton_vms_missing`, `slots` | 205 commands, 13 power cuts, 5 restores |
| O | 735008 | Held | 173 commands, 12 power cuts, 8 restores |
| O | 735009 | Held | 248 commands, 18 power cuts, 5 restores |
| O | 735010 | **Failed**: `baton_vms_missing` | 202 commands, 17 power cuts, 7 restores |
| O | 735011 | **Failed**: `baton_vms_missing` | 166 commands, 14 power cuts, 3 restores |
| O | 735012 | Held | 201 commands, 14 power cuts, 7 restores |
| O | 735013 | **Failed**: `finished is empty` | 166 commands, 10 power cuts, 7 restores |
