# The recorder's rules

The recorder's page used to list rules that were expected to break: 5 of its last 10 runs broke one, and all six across cells. A real failure of those would have been waved through.
An independent test of 7f6ed569 added 24 rules, ten mixes and uneven traffic, and corrected eleven old rules. A second review then set each correction beside its promise.
Two were right as they stood. Nine let too much through, though each rule had failed on a doctored record: the lies in `doctor.py` came nowhere near the new exemptions.

## What the review found, and what changed

| Rule | What the correction let through | Now |
| --- | --- | --- |
| `a_rollout_ends_once_faults_heal` | It compared two counts. So a rollout could run on with every host done, a host that was once blocked paid for a stuck one, and "unreachable" passed for ever | Some host is left, and each that is left was itself last blocked by a VM that cannot move, within a minute. `a_zones_rollout_maintains_every_host` asks the same of each cell |
| `an_adopted_copy_runs_on` | A real guest that Baton ended within 5 s of `cluster create`, or that was moving then, could be forgotten | Only one that had no process when the store was lost, was killed, or was to stop |
| `watches_miss_no_ending` | Any message in a watch's last second excused every ending | Only endings after which the client had read nothing |
| `storage_faults_stop_no_guest` | A silent guest passed. Full and slow storage and moving VMs were not judged. It had five cases in seven runs | It demands an answer of `running` under every kind of fault, moving or not. `every_pause_fits` now judges a simulated VM's move under a fault of its own hosts' storage. Writes have a rule of their own, and the fault sends one |
| `late_requests_are_refused` | After a restore, any earlier try excused a late revocation, and a listing from before it a late resume | Only a look between the restore and the call's first try since. With no look, only what a restore is known to leave: paused drains, and revocations that nobody lifted |
| `real_guests_reboot_only_for_cause` | One try of unknown outcome excused every later boot, even if its repeat was refused | Tries are grouped by key, an order ends with the next restore, and it accounts for one boot |
| `a_drain_keeps_its_time_limit` | 3.5 s past the limit | 3 s, as before |
| `limits_hold` | A new cap freed a drain from all its limits | Each limit holds until somebody asks to change that one. From its first confirmed change, `steering.py` judges it |
| `settings_read_as_written` | The drains of rollouts, and those whose start was not answered | They are judged from their first confirmed change |

`legacy_regrowth_is_true_and_not_early` and `no_copy_is_ended_without_cause` went in as corrected. The default is three real guests, as before; the tester's copy had two.
Rules cited 71 numbers from a list that the repository does not have. Those citations are gone.

## Two changes of Baton

- **Pending changes.** A cordon that is shown may not hold yet. So beside a fault, the rules on cordons and cancels count from the answer `OK`, and no longer allow 0.4 s after it.
  Answers from controllers of 0.3.0 promise no such thing, and are marked in the record. A key that was called pending must never be refused.
- **A real guest's source takes the claim back after 6 s.** A destination that wakes after that has its claim refused, which `sound_hosts_accuse_nobody` forbade.
  It now allows that one refusal. This was read from the change, and no record shows it. No rule demands the take-back, since the record does not show who has claimed.

## How it was checked

`exemptions.py` has 26 stories, and `tests/recorder` tells each truly and falsely. The rules as the review found them missed 23 of the false ones, and accused the true version of the other three.

Of the review's eight records, two were left, both of 7f6ed569: a whole one of `stuck`, and one of `stops` that was cut off before its history was saved. Rules on the history cannot judge the second.

- The changed rules raised no new alarm on either.
- The whole record breaks `every_pause_fits` and `pauses_fit_the_budget`, as it did before: pauses of 102 and 104 ms, under budgets of 100. Its machine was short of processors. They are not traced, and not excused.
- `--doctor` on it: each of the 25 false stories for one cluster was caught, and 95 of the 129 lies. The other 34 are for zones, or were not caught in that one record.
- With every live ending deleted from its watches, the original rule finds 8, the correction 1, and this version 7.
- A real guest that is ended 2 s after `cluster create`, and forgotten, is caught again. So is one that is silent under a slow storage.

Two first versions were too wide, and only the real records showed it. Any stop in the last 5 s excused a lost guest, even one that had been started again since.
And a restart of an earlier process excused a guest's silence, which left the rule on storage with no case at all.

## What has not been run

**No cluster has run with these changes.** The changes to the load are checked only by mypy: the write that a fault of the storage sends, the marks of pending answers and of old controllers, and the name of a zone's last rollout.
The mixes `cells`, `upgrade`, `renames`, `legacy` and `links` have not run with the uneven traffic either, and no record is of a Baton that has pending changes.
The two rules on a rollout's end have met only stories, and `no_write_is_confirmed_without_the_storage` has had no case. Whoever made these fixes also wrote their stories; nobody else has read them yet.

One more exemption: `late_requests_are_refused` accepts a late pause or resume of a drain that may have been in that state already.
