# An independent review of the fixes from c307866 to a4cd03a

It is of a4cd03a, on real processes. No confirmed write was lost. A name with hyphens is a script, and each passes with `--control`.
"Before" is the programs from before these fixes.

## What broke

- `controller-pauses-as-it-sends-a-new-host-back`: one controller of three is silent during a restore, and a second is paused just after it has told a new
  host's agent to start again. The agent waits 2 s and then 4 s. `vm create` is accepted, and the VM runs twice (4 clusters of 20).
- `lowered-budget-hides-a-long-pause`: the budget is lowered to 100 ms during a pause of 4 s. Baton says that the pause took 0.1 s (4 runs of 4).
  Before, it said 4.0 s. It takes no fault.
- `dry-run-overlooks-a-paused-vm`: a dry run leaves out a VM that has paused on its way to the host, and exits with 0. The drain exits with 1 (4 of 4).
  Before, both exited with 1. It takes no fault.
- `checkpoint-on-a-full-disk-holds-up-votes`: on a full disk with no `.locks`, a VM that can reuse an unfinished checkpoint's file locks the whole folder while
  it writes. Its host does not vote, and with two such hosts of three no VM moves (3 of 3). Before, it failed too.

## What held

- **The runbook after a restore**, once, with three copies each of four names, and each command sent to another of three controllers. Endings, adoptions and a
  deletion in four orders were all accepted, and so was a repeat under one key. A guest's 144 writes were confirmed while its rivals were ended.
  The chosen copies kept their values through a power cut.
- **The time for hosts to call.** No recovery was accepted on 12 clusters whose store or controller was paused again and again, in four rhythms.
  Nor did a VM run twice on some 80 where only the controller that sent the agent back was paused or killed.
- **Turns.** In three runs, 24 easy VMs and 9 with slow devices moved to one host at 400 Mbit/s. All moved, and every pause was within its budget by the VMs' own clocks.
- **A checkpoint's readers.** A VM of 512 MiB came back from its checkpoint within a second, twice. With a reader killed or paused, it came back from its journal
  within 2.2 s, four times. No reader was left behind.
- **The promise check**, on seed 944004.

## Changed tests

These were read, not run.

- **`record_test.cc`** keeps every assertion and adds one. It has no case in which the budget changes.
- **`faults.py`** is stricter for `kill_vm`, which no longer excuses a VM that lives. But `freeze_vm` shares `one_vm`, so no fault now picks out a VM's `baton-disk`.
  That is less coverage, though no rule is looser.
- **The filler values** of the four scripts are again exactly as at ae4e04c. `damage_test.cc` makes the same assertions under one of Baton's keys. The list of those keys agrees with `keys.h`.
- **`short-copy-founds-the-store`** waits 45 s for the store where it waited 30 s. That is stricter with the trigger, since a store that waits passes, and looser only for `--control`.
- **`trial.cc`** in 2dc48fd is stricter. A running drain with no VM left on its hosts no longer earns the longer wait.

## Leads

- With only the sending controller paused, half the agents still lose 2 s and then 4 s, and are in as little as 0.05 s before the wait ends. A redirect to the paused controller is the likely cause.
- A pause of 2.2 s under a budget of 2.7 s was neither tried nor refused. It failed at its deadline of 120 s, and the advice was a longer deadline. It did so before too.
- Read only: a copy's etag does not expire, but the receipts that refuse it do, after a day.
- Read only: a checkpoint's readers add up their delays, although they wait side by side. So a disk that is slow only because they share it may be given up. That costs only time.
- Not run: late `vm end` and `vm adopt` beyond the fixes' own scripts, which were only read; copies that have given the VM up; `next-move-hides-a-slow-handover`.
