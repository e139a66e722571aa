# A review of the waits for late hosts and for dead ones

It is of ae4e04c, on real processes, by a reader who did not write them. Both fixes pass their own scripts, and both leave gaps.

## What was found

| Script | What happens | Showed | Without the trigger |
| --- | --- | --- | --- |
| `paused-store-uses-up-the-wait-for-hosts` | The 4 s for hosts that the backup lacks run on while the store is paused, when none can register. `vm recover` or `vm create` then runs a VM twice | 9 of 17 clusters | 0 of 16 |
| `paused-controller-delays-a-new-host` | With one controller of three paused during a restore, such a host needs more than 4 s, though it calls throughout. The same two commands run a VM twice | 6 of 15 clusters | 0 of 12 |
| `paused-controller-forgets-a-refused-agent` | A controller that was paused for 6 s has forgotten a refused agent, and accepts a recovery before it calls again. The VM runs twice | 3 of 3 | 0 of 5 tries |
| `controllers-cut-off-in-turn-hide-a-dead-host` | If three controllers reach the store in turn, each for 4 s in 14, a dead host stays up and cannot be fenced | 4 of 4 | 0 of 3 |

The causes come from reading the code. In the two scripts where `vm recover` outruns a new host, the runbook's check of the list of hosts is left out. `vm create` has no such check.

## What else was tried

| Tried | Result |
| --- | --- |
| A dead host while the store comes and goes for all controllers at once, 3 to 14 s away and 1 to 5 s back; with a controller that keeps restarting; in turn, 3 s in 6 | Ten runs. Each fence was written within 52 s, and no live host was called unreachable |
| The refused agent, with the store paused and not the controller | All five recoveries were refused |
| A rollback while every agent is paused for 8 s, then `vm create` of a name that a new host runs | Refused in all eight clusters |
| Five runs of 140 s. Each controller's way to the store is cut at random, under 162 kills, pauses, reboots and fences, while five VMs migrate without a break | 43,155 confirmed writes, 43,566 reads and 2,005 moves. No write was lost, no read was stale, no VM was seen running twice, and all served at the end. Seven migrations failed, and five fences took over 15 s; neither was looked into |
| `check-promises --faults 4`, seeds 811001, 811003, 811005 and 811007 | Every promise held |
| The audit, seeds 812004 and 812008; with `--restores`, 812002 and 812006 | Every promise held |

## The change to `tests/simulator/trial.cc`, from d07c26d

**The old test was wrong.** It fails seed 650026934 after 800 s, for a drain whose only room is on an absent host. `docs/control.md` has that drain wait for 30 minutes,
and it ends as incomplete on time, with the true reason.

**The new one is as strict, but for one case.** It still denies the long wait if a present host has room, and now asks that of a drain's VMs too. But a running drain with
no VM left on its hosts also gets the 30 minutes, though it waits for no room. The old test failed that after 800 s. With that case taken out again, the seed still passes, and so do
68,305 migrations from seed 813000001. Neither version asks whether the absent host could take the VM.

## Leads

- After a restore, all hosts may be cut off for over 4 s and come back together. The wait has run out by then, so a host that the backup lacks should lose the old race. The limits admit it. To count
  from the last known host's report would cover it.
- A refused agent that is itself paused for 5 s is forgotten too. That is known.
- A fix that demands 4 s of unbroken health would let a store that comes and goes hold up every new name, in any store that was ever restored.
