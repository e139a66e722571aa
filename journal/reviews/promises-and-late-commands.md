# The promises under load, and the clients, on ae4e04c

Every node was a process of its own, and the programs were unchanged. Each seed was new and ran once, on 32 cores at a load of 23 to 118.
Of 75 runs, one failed, by a known bug. None showed a lost write, or a VM that ran twice. Directed scripts then lost a VM, as below.

| Check | Runs | Totals | Failed |
| --- | --- | --- | --- |
| `check-promises` | 47: seeds 810000 to 810018, 810100 to 810119, and 810200 to 810207 | 2,293 faults, 115 restores and rollbacks, 213,152 API calls, 234,308 confirmed writes | **810207** |
| The audit | 28: seeds 811000 to 811027 | 2,602 faults, 7,727 moves, 265,430 API calls, 851,365 calls to guests | None |

From 810200, even seeds had `--faults 5` and odd ones `--storm 8`. The audit's seeds went round its shapes by their last digit: the ordinary one, `--restores`,
`--contested`, `--capped`, `--lopsided`, `--tenants`, `--peak 200`, and `--tenants` with `--restores`, `--contested` and `--lopsided`. `--peak 2000` was not run.

**810207 broke P50, by the open `deleted-vm-leaves-an-arriving-copy`.** A destination was frozen in precopy, so the VM moved to another host, and was then deleted.
Its name was free for 1.1 s while the frozen host had the arriving process. That had never run, refused every request, and ended 0.1 s after the thaw.

## What broke

All were found by reading the code. Each script showed its bug in every run, of three or four, and in neither of two with `--control`.

| Script | Breaks | What happens |
| --- | --- | --- |
| `late-end-ends-the-adopted-copy` | P3, P17, P47 | **Lost data.** A `vm end` is accepted after an adoption of the same copy, until the host has confirmed that. The only copy is ended |
| `late-delete-ends-a-recovered-vm` | P3, P17 | **Lost data.** A late deletion ends a VM that was recovered since, and has confirmed a write. The table in api.md allows it; the same after an adoption was fixed as a bug |
| `late-adoption-replaces-the-running-copy` | P1, P21, P64 | A late adoption turns the record to an old copy, and the guest reads the value from before a confirmed write |
| `waiting-command-outlives-a-restore` | P66, P72 | A command that waits through a restore gets a good etag. It lifts a newer revocation, undoes a migration, or drains a host that was given back |
| `late-adoption-undoes-a-deletion` | P47, P50 | A late adoption withdraws a deletion that was accepted after it |
| `vm-end-is-dropped-once-the-record-follows` | P47 | `vm end` says "is ended" and exits with 0, while the VM runs on |
| `dry-run-overlooks-a-vm-on-its-way` | P42 | A dry run finds room for a VM that is moving between two of its hosts, though there is none |
| `cancelled-drain-miscounts-a-vm-that-moved` | P38 | A drain that is cancelled in a handover says for good that the VM did not move |
| `web-page-leaves-out-the-newest-pause` | P76 | A pause of 26 s is never on the page, since 1,000 migrations began after it |
| `late-drain-puts-a-lifted-cap-back` | cli.md | A late drain brings back a cap that has been lifted since |
| `late-resume-undoes-a-cancel` | cli.md | A late resume moves the VM that a cancel of another drain had kept. The table in api.md allows it |
| `drain-denies-anothers-cap` | cli.md | A second drain says that no cap explains its rate, while the first one's cap does |
| `web-page-leaves-out-older-drains` | P76 | Of 51 running drains the oldest is left out, with no word |
| `web-page-says-that-no-vm-has-switched-over` | P76 | It says so of a finished drain whose migrations have expired |

The first needs no fault. Two commands quoted one listing, for 24 VMs in each of two runs. All 24 ends that were given straight after the adoption's answer
lost the VM, and so did 15 of the 24 that were given at the same time. If the host confirms first, the end is dropped, and still says "is ended": so it was in 7 of 9 runs
that listed the copies again in between, and in one with a restarted agent. An earlier form of the script, which thawed the agent sooner, lost the VM in 2 runs of 3.

## What held

Each was run once.

- **`late-drain-undoes-the-undrain-of-a-finished-drain`.** The late drain was refused in 16 cases of 16, half with an etag read beforehand: an undrain by name alone, an uncordon by name,
  a late drain of the rack, a lift from one of two hosts, a colleague's lift, a colleague's drain, every controller killed in the wait, and the store restarted. None of 200 drains
  was refused that followed an undrain at once, on three controllers. Only a restore in the wait broke it, as above.
- **The web page's paging.** With one failed migration behind 10,200 that really ran, Chromium showed it, and so did `migration list`. The counters of completed migrations and of pauses both said 10,200.
- **A deletion straight after an adoption** ended the VM, in 8 cases, with the agent up, paused or stopped.

## Leads

These were only read.

- `waited_for` cuts a command's wait to an hour. With a longer `--timeout`, it can undo what was done before that last hour.
- A rollback that nobody announces probably fools a waiting command as a restore does. So may `vm create --name-is-new`.
- A late `vm end` is accepted after the recorded copy has been deleted in its favour. Both copies are then gone.
- An order to end that was dropped stands for the rest of the generation, and could strike the copy if it is ever unrecorded again.
- A dry run also misses a VM that is arriving from outside its hosts.
- The page's list of pauses asks for one page, and so is empty behind 10,000 unfinished migrations. A failed migration's view shows no pause, though the chart links to it.
