# Confirming an order only once it holds

**The problem.** A call was answered as soon as the store had it. But an armed attempt finishes with no controller, which is what keeps a pause short. With one controller
frozen, a VM moved 1 to 2 s after a confirmed cancel in 4 of 4 runs, and after a confirmed cordon in 3 of 3.

## The options

None but the last was built.

| Option | Why not |
| --- | --- |
| The source asks the store before each pause or grant | It puts a controller on the path of the pause, or only narrows the window |
| The source holds a lease from its controller, and calls wait for that to run out | Migrations would stop with the controllers, and the answer would rest on clocks |
| Heartbeats say what each source has heard | Gossip is lossy, and is thinned in a large fleet. A repeat on another controller might never learn it |
| End every armed attempt whose budget is lowered | It works with old agents, but sends the whole VM again for a change that usually costs nothing |
| **The call waits until the store shows that it holds** | Chosen |

## How it works

`control/orders/pending.cc` says, from the mirror alone, what an order still waits for. Nothing is stored for the call, so a repeat is answered in the same way by any controller.

- A source that hears a cancel or a cordon closes its attempt. So the end of the attempt is the acknowledgment, and old agents give it too.
- Stricter settings end nothing. The attempt counts them in `tightenings`, and the source writes back the count that it keeps to. Comparing settings would not do: a late answer to
  the first of strict, loose and strict again would pass for an answer to the last.
- An attempt that is not armed reads its record as it arms, so a cancel holds at once. It does not read its destination's cordons, so a cordon waits for the planner to withdraw it.
- Once the source has asked its destination to decide, a cancel succeeds, as was documented: the VM has been given up. A cordon of that destination waits, since the VM may yet land.
- A rollout's own cordons need nothing. No call confirms one, and a host is handed out only once no record names it.

Pending is `UNAVAILABLE`, since clients already repeat that with the same key. A new field in the answers would have been a plain success to every existing program.

## What it costs

- Each such call reads the store once more, and waits for the attempts that it ends.
- It can stay pending for as long as a source is cut off, its shared storage hangs, or no controller plans. With a dead host that can last until its fence.
  `baton drain` and `migration cancel` say so, and go on to wait for the outcome. With `--no-wait`, and for the other commands, the status is 5 after `--timeout`.
- An agent of an earlier release never acknowledges settings, so a stricter budget is pending until its attempt ends, and does not shorten a pause that has begun.

## What is left

Calling off a restart is confirmed once the record has it. Its host may hear late, and go on pressing the power button until then. The guest had heard of the shutdown already, which the manual allows for.
