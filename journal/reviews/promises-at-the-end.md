# The promises checked again on fe2d20b4, with a drain's counts and the web page

Every node was a process of its own. Each seed was new and ran once, on 32 cores at a load of 22 to 93. **Of 39 runs under load, one failed**, on time and not on an answer.

| Check | Seeds | Totals |
| --- | --- | --- |
| `check-promises`, 14 runs | 960000 to 960008, the odd ones with `--faults 4`; 962003, 962007; 962001, 962005 and 962009 with `--faults 4` | Cases judged: 56,916 of slots, 1,558 of one copy, 430,463 of answers going back, 58,466 of changes made once |
| The audit, 18 runs | Plain 961000, 961012. `--restores` 961001, 961010, 961011, 962000, 962004, 962008. `--contested` 961002, `--capped` 961003, `--lopsided` 961004, `--peak 200` 961006. `--tenants` 961005; with `--restores` 961007, 962002, 962006; `--contested` 961008; `--lopsided` 961009 | 1,577 faults, 3,476 moves, 160,327 API calls, 445,713 calls to guests |
| The clients' check of the review before, 7 runs | 963000 to 963006 | 241 kills and pauses, 7,310 commands, 1,238 migrations |

Of the 49 scripts of fixed bugs that the saved list names, the first 38 by name were run, and passed. The rest, the open bugs' scripts and `--peak 2000` were not run.

## The failure

**Seed 960004 broke P23**: two guests answered 3.4 s after the last heal, at a load of 76. Their host had rebooted, and the whole store and the controllers restarted. That is the open
`whole-store-and-host-restart-slowly`. The store served after 2.4 s and the host attached after 2.6 s. It then waited 0.7 s to start its VMs, as three other hosts did. By the timing and the code,
the first request was held for a majority of hosts, and an agent asks again only after 700 ms. So there is a wait that could go, which that bug's file denies.

## What broke

| Script | Breaks | What happens | Showed |
| --- | --- | --- | --- |
| `drain-blames-a-cap-that-it-does-not-meet` | cli.md | **Comes from the fix** of `drain-denies-anothers-cap`, by reading. A drain that waits for a device's load names another drain's cap, which another host fills | 3 of 3 |
| `undrained-source-counts-a-vm-twice` | P38, P44 | The source of a handover between two of a drain's hosts is undrained: "2 of 2 moved" for one VM | 3 of 3 |
| `held-start-waits-to-be-asked-again` | P23 | The 0.7 s above. A race | 3 of 5 restarts |

None showed without its trigger. All three show on aa0248a1 too.

## What held

- **A drain's counts.** Both fixes' scripts pass, and `undrain-counts-a-vm-twice` fails on the programs from before its fix. Neither has a race. Of 18 cases (the VM in its handover, landed or moved on;
  either host or both undrained, or a cancel), 16 were right; two of them had a restart of the controller. The other two are the find above.
- **Another drain's cap.** The right cap was named with the lower one on either drain, with the other drain paused, and with a host's cap lower than both.
- **The web page.** The three scripts pass. In Chromium, 51 running or paused drains say that there may be more, and 50 of each kind do not. The page's pauses equalled `migration list`, in the
  order of their ends, for the fleet and for single drains, also after a controller's restart and a restore.

Two of my own scripts stopped on proper refusals: deleting a migrating VM, and a 33rd cordon on a host.

**Lead, only read.** An undrain of the destination after it owns the VM, but before the migration is `COMPLETED`, may count the VM twice: `without_hosts` notes only completed arrivals.
