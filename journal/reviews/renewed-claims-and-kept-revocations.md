# An independent review of the renewed claim, of priority in line, and of kept revocations

It is of a9e9431, on real processes, on a machine that other work kept at a load of about 80 to 125. It covers cb270d5, 14c27a0, 76c37d4 and a9e9431.
One way was found to run a VM twice.

## What broke

`foreign-proc-hides-a-vm` (P12, P18) came with cb270d5. An agent starts in a new pid namespace, but keeps the machine's `/proc`. It finds the
running VM there, checks its user and its user namespace, and claims that all the host's processes are in its own pid namespace, which it has not checked.
The next agent in that namespace, with a `/proc` of its own and another `--run-dir`, ignores the VM's lock and starts it again. It showed in 4 runs of 4.
With `--control`, and on 32b8a07, the VM ran once. `is_in_scope` should compare the pid namespaces too; that was not tried.

## The check of the promises

Each seed ran once. `--peak 2000` was not run.

| Check | Seeds | Result |
| --- | --- | --- |
| `check-promises` | 620000 to 620008 | All 9 passed |
| The audit | 621000, 621007 | **621000 failed**; 621007 passed |
| `--lopsided` | 621001, 621008 | Passed |
| `--restores` | 621002, 621009 | Passed |
| `--tenants` | 621003, 621010 | Passed |
| `--contested` | 621004, 621011 | Passed |
| `--capped` | 621005, 621012 | Passed |
| `--peak 200` | 621006 | Passed |

**621000 broke P10** in one pause of 446: it took 122 ms of 100, with no fault on its hosts. The VM's device processes had not all stopped after 42 ms,
where the median is 0.07 ms. The source undid the pause then, and they took 80 ms more to run. Another VM of that host took 32 ms to stop in the same moment,
and calls to the controllers took up to 90 ms. The destination played no part, and the VM has under 2 MiB, so these commits are not likely to be the cause.
Probably the machine was short of processors, which limits.md admits. That is not proven.

## What held

Each was run once.

- **Earlier scripts.** Of 44 about containers, hidden VMs, other users and revocations, 41 passed. The other three are listed as open.
- **A VM that its agent cannot adopt**, since the agent has a new pid namespace. It ran once through a migration, a drain and a deletion, and its name was not freed.
- **The line.** Six VMs moved toward a host with a pause of 3 s. Arriving processes were frozen for a while, frozen for good, or killed, or the agent was frozen.
  All moved and kept their writes, and none had real-time priority afterwards. Two that stayed frozen did not hold up the others.
- **Sparse VMs.** Four of 512 MiB made 20 moves. All completed at the first attempt and kept their writes. Two pauses were undone.
- **Kept revocations.** A thief called without a break through a restore or a rollback, with the host away, stale or fenced, and also with a slow store.
  No call got in, in 9 runs. On 32b8a07 its reads did. 401 revocations outlasted two restores in a row, with every agent down.
  A controller that was frozen through a lift, or a lift and a new revocation, left the right list in the end.
- **Fences.** With every host dead after a restore, a fence was taken after 7.8 s. A later pause of the controller, of 10 s, did not bring the wait back.

## Changed tests

- `migration_checker.cc`, `test_hostile_requests.py` and `test_quota.py` are stricter.
- `local-user-keeps-a-changed-agent-out` has the same steps and verdict. `store_members.py` only gives each thread its own channel.
- `old-lift-undoes-a-new-revocation` is as strict. Its old form can no longer set up its case, since the running controller remembers the lift.
- `lifted-revocation-comes-back` is as strict. Its old form still passes too.
- `cut-off-controller-answers-from-the-past` is as strict about stale reads: any answer counts as the bug. It no longer tries a stale "no such VM". Its old form fails in its setup.
- `store_mistake_trial.cc` settles once more before its last step, under the same limit. What it then demands is unchanged. This was only read.
- `timeline.py` skips reports of VMs that are in no plan, on which it used to crash. So the move of the VM that is created after a restore is not judged. This was only read.
- `vm-waits-in-line-with-real-time-priority` still has its VM wait, although long pauses can now be passed. It fails on 32b8a07.

## Leads

- An agent in a new pid namespace lists a running VM as "starting" for as long as was watched (25 s), and logs nothing of why. A migration, a drain and a deletion wait.
  Its writes were not served on 32b8a07 either.
- Read only: that agent opens the VM's noted pid in its own namespace, where it may be another process's.
- Read only: the kernel reuses the numbers of namespaces, so the double run may not need both agents to be in the same one.
- Read only: 1,000 revocations with very long names could pass the 120 kB that a controller keeps. Then revocations are dropped, and not only lifts.
