# Power cuts around quota alarms, and two changed tests

It is of b231a76, on real processes, and reviews that commit and 95b581a. It was a short review, on a busy machine.

## What broke

| Script | What happens | Showed |
| --- | --- | --- |
| `refused-put-displaces-a-confirmed-one` | During a quota alarm a key is erased, and a conditional put is refused. The alarm is cleared, a rival put is confirmed, and the power fails before etcd's next flush. The founder replays the refused put with no alarm, so the rival's condition fails, and **the confirmed write is lost**. The loss is older than the fix, but then the joiners disagreed. Now they are sent the founder's database, and all have the refused value. It was shown only with plain clients | 3 of 5 with three members, and 3 of 3 with one. Both showed before the fix too. Not with `--control` (3 runs) |
| `dry-run-overlooks-a-paused-vm`, as its finder wrote it | The fix narrows this, but does not end it. Until the controller hears of the pause, the dry run still exits with 0, and the drain then with 1 | At once (2 of 2) and 0.3 s after the pause. Not 1 s or 2 s after it |

## What held

| What was run | Result |
| --- | --- |
| Stores of one, three and five, with a controller and eight writes of a guest held up by an alarm. The power failed just after the first was confirmed. In three runs it failed three more times as the store came back; in six the host and the controller failed too | No confirmed write was lost, and no member was said to have other keys. The store served within 8 s |
| A controller restarted during an alarm, a cordon that timed out, another that was confirmed after the alarm, and a power cut: four runs, with one member or three | The confirmed cordon was kept |
| The fix's own case, with 64 KiB free on every disk at the restart: one run | The members waited and said why. Once there was room they served, and agreed |
| The scripts of the three fixes, and `foreign-value-stops-the-store` | All pass. Those of the store and of the dry run fail on the programs from before |

The fixes of the lowered budget and of foreign values were only read, and their scripts run.

## The tests that were changed

- **`refused-put-is-replayed-after-a-power-cut`.** The original demanded that the refused put is never made. That is more than is promised: Baton does not count
  the quota's error as a rejection (`is_rejection` in `committer.cc`), so the outcome is unknown. The new script is right for the outage. But it is **not enough for
  P3 and P47**: a late put is harmless only if it comes after every confirmed one, and this one comes before them. The script confirms no write after the alarm, so it cannot
  see that. The original's demand would have ruled the loss out. The new find's script is needed beside it.
- **`dry-run-overlooks-a-paused-vm`.** The original was not wrong, and still fails. Its VM had paused before the dry run began, and docs/cli.md makes no exception for a
  report that is on its way. The new script is **weaker**: it waits out just that time. It is a sound test of what was fixed. No dry run can foresee a pause that begins after
  it, but this one could be known, by asking the source, or allowed for, by counting every armed attempt as one that may land. Otherwise the original belongs among the expected failures.

## Leads

These were not run.

- The same replay shifts the revisions of confirmed writes, even if the refused put has no condition. Confirmed writes that compare such a revision would then be lost too.
- Controllers' small writes that pass the quota should move etcd's applied index as an erasure does. So the loss may need no foreign client, only a refused batch that conflicts with the first one after the alarm.
- A disk that fills up while the log is being padded.

## The second fix

Another review, of 6fa5a19, found no way for the founder to skip a confirmed write. It cut the power 39 times in a store of one and 12 times in a store of three, among
overlapping alarms, erasures, and refused and rival puts. By reading, an accepted loss could leave an alarm's beginning in the log without its end, so entries of an earlier
branch are now left out; `NothingIsSkippedForOneThatBeganBeforeAnAcceptedLoss` has tested that since. It called the larger sample for a rare mutant justified, though less sensitive than before.
