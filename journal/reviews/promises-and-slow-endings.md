# The promises and the clients, checked on aa0248a

Every node was a process of its own. Each seed was new and ran once, on 32 cores at a load of 18 to 124. **None of the 42 runs under load failed.**

| Check | Runs | Totals |
| --- | --- | --- |
| `check-promises` | 15: seeds 950000 to 950014, the odd ones with `--faults 4` | 777 faults, 32 restores and rollbacks, 64,548 API calls, 68,468 confirmed writes |
| The audit | 20: seeds 951000 to 951019. Twice each shape, with `--peak 200`; and twice `--tenants` with each of `--restores`, `--contested` and `--lopsided` | 1,813 faults, 4,683 moves, 183,455 API calls, 610,694 calls to guests |
| The command line, `examples/drain.py`, a watch, the audit trail and the page's data, held against `/proc` and the guests. Not in the repository | 7: seeds 952000 to 952006 | 239 kills and pauses, 7,253 commands, 1,216 migrations |

The 50 scripts of fixed bugs that the saved list names all passed. Of 14 open bugs, 13 showed; `controller-pauses-as-it-sends-a-new-host-back`, a race,
did not in its one run. The five open scripts about locks, cores and short queues were not run, nor was `--peak 2000`.
Of the 76 promises, 44 held, 15 are broken by the bugs below, 8 more by known bugs, and 8 are limited as documented. P69 has only its own test, which passed.

## What broke

All were found by reading the code. Each showed 3 times of 3, and not without its trigger.

| Script | Breaks | What happens |
| --- | --- | --- |
| `slow-end-ends-the-last-copy` | P1, P3, P17, P70 | **Lost data.** `vm end` waits 2 s for a paused controller, misses a deletion of the recorded copy in that time, and ends the last copy. A slow `vm adopt` likewise withdrew a later deletion (run once) |
| `late-fence-undoes-a-removal` | P1, P47, P54 | A fence that waited for a paused controller brings back a host that was removed meanwhile |
| `drain-trusts-a-fence-from-the-backup` | P55, P66 | After a restore, `drain watch` or a repeated `drain` exits with 0 for a host that the backup has as fenced, and that runs a VM |
| `drain-counts-a-vm-twice` | P38, P44, P76 | A VM that lands on another host of the drain and moves on is counted twice |
| `repeated-create-miscounts-after-a-host-joins` | P48, P49 | A repeat of `vm create --on PREFIX` says "created 3 of 4", although it made all four |
| `guest-confirms-another-number` | P21, P74 | A guest's socket confirms `write 7 -1` and stores 2^64 - 1; `write -4294967289 5` overwrites slot 7 |

`baton down --keep` of a cluster whose 19 processes were all frozen left none, and `up` brought back a confirmed write.

## Leads

- Seen once, and too small for a script: `--cap 0.5B/s` lifts a cap, and `vm delete a a` says that it deleted two VMs.
- The rest were only read. `vm recover --all` lists its VMs with no word of its wait, as `vm end` does.
- A command's wait is timed by a clock that stops while its machine is suspended, so one that sleeps could undo a newer change.
- A late `host undrain` cancels a drain that was resumed after it was given.
- A pause, resume or cancel of a drain that is already in that state needs no etag, and can have another operator's waiting command refused.
- A drain's counts are kept for 200 us a host, so in a very large drain one controller can show fewer VMs moved than another has.
