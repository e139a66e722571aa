# An attempt to break the fixes to the controller and the command line (ff6a276)

By a reader who wrote none of them. Every case ran on the real programs, by another route than the fix's own script. Each find showed
3 times of 3, and not with its trigger left out.

## The fixes

| Fix | What held | What broke |
| --- | --- | --- |
| unknown-host-hides-a-vm | An agent that stays up, a frozen VM, a damaged or empty position, a rollback, a second restore, a removal of the refused host. A host with its run directory, with no data directory, or with no processes left is let in | `removed-host-hides-a-vm`: a VM runs twice if the backup has the host as removed |
| unlisted-copy-gives-its-name-twice | Restarts of the agent and the controller. Names are given out again once the list fits | `list-that-grows-drops-a-copy`: a VM runs twice if the list overflows after the first report |
| late-delete-ends-the-adopted-copy | An adoption while the owner is off, then a migration and a controller's restart. A new deletion works | `slow-delete-ends-the-adopted-copy`: an adoption within a slow link's delay of the command's start |
| delete-succeeds-though-an-adoption-undid-it | A repeat with the key exits with 1 | `repeated-delete-says-deleting-after-an-adoption`, with `--no-wait` |
| repeated-create-answers-with-another-vm | Repeats across a restore and an adoption, a command that is paused while the name changes hands, a killed controller, the previous command line and controller. Waiting adds nothing to the audit trail | |
| late-drain-undoes-a-cancel | A pause; a drain by rack. None of 70 drains was refused that followed a cancel or pause at once, on three controllers | `late-drain-undoes-a-named-undrain` |
| drain-exits-0-for-a-removed-host | A retired host's name exits with 1. Its rack's drain leaves it out | |
| drain-waits-for-ever-for-an-absent-host | In real time, with both controllers restarted: incomplete after 1,801 s, naming the host. A new drain used that host when it returned | |
| unrecorded-vms-take-no-slots | Migrations, drains and dry runs, after a controller's restart. An ended copy frees its slot, and an adopted one takes only one | |
| dry-run-finds-no-room-though-there-is | 48 random fleets agree with a search of all placements | `dry-run-finds-room-that-the-drain-misses`: the drain itself failed in 2 of them |
| empty-drain-name-lifts-every-cordon | 20 commands with an empty value. None changed anything | |
| down-of-a-copy-ends-the-original | A directory that was moved; `up` and `down` of a copy while the original runs | `up-of-a-copy-uses-the-original`, while that is stopped |
| interrupted-up-leaves-a-process | 30 rounds of one or two interruptions or kills at random times | |
| refused-watch-stays-silent | It exits with 5 when all are full, takes a place that comes free, and misses no ending across a restart | |
| The three counts | They agree with the lists through fences, removals, a restore, a deletion and an adoption | |

## The changed tests

The four seeds of the last table in [simulator.md](../simulator.md) fail as it says on 14ffe45, and pass on ff6a276.

| Change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| `journal_checker.cc` | Yes. It held a process to the inputs of another VM of its name | Yes. It skips only a process whose id is not the record's, as the check of copies does |
| `machine.h`, `host.cc` | Yes. A real machine keeps its lock id in both directories | Yes: no check changed. A simulated agent sees the id as soon as it has locked, and a real one only after a restart. That seems to bear only on scopes, which the simulator lacks |
| `store_mistake_trial.cc` | Yes, by the controller's code, which waits for a silent copy of a first report. The seed's trace does not show that wait | Yes. It brings back only a host with such a copy, and demands the same move in the same time |
| `trial.cc` | No. It followed the documents, which the fix changed | Stricter for a wait for room, which must now end by itself. **Looser in one corner**, below |
| `history.py` | Yes. 2,709 kills of a writer tore 34 lines | Yes. It read every such file, and failed on each of 3,000 tears that was not at a page's end |
| `tests/cli` | Yes. "Stays on" is false of a fenced source | Yes. They quote the new sentence as fully |

`trial.cc` allows the extra 30 minutes whenever `could_go_to_a_present_host()` is false. It is also false if no migration is unfinished, or if one is
stuck in its cleanup while no host has room. So with a spare host away, an unanswered request, a hung drain or such a cleanup has 2,600 s, where it had 800.
To close that, allow the time only if the operator is idle, some migration is unfinished, and each such is queued, or running with no attempt. In 170 s of
seeds from 610000001, on five threads, the long wait began once, and met that condition.
