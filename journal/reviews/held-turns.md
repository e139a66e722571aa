# An independent review of the fixes for quiet turns, packed devices and the audit's holds

The reviewer wrote none of these fixes. "Read" means that the attack was followed through the code, and not run. A name with hyphens
is a script that shows the bug. No attack made a pause overrun, or a VM run twice. Three made an easy VM miss its deadline, and two of those are new.

| Fix | What was tried | Result |
| --- | --- | --- |
| Quiet after a lost pause | A VM whose device takes 10 s to stop loses a pause, or others have lost some on its path | A new bug: its long pause stops its host's other migrations again. `lost-pause-brings-back-long-quiet` |
| | `short-queues-lose-pauses`, twice | Held: no VM lost a second pause |
| Turns that are held | Another source is frozen, the budget is 2 s and the deadline 3 s | A new bug: the turn is held for a whole budget, and the VM is paused too late. `frozen-source-holds-anothers-turn` |
| | Another source is frozen, or its large packets are dropped, and the budget is 300 ms; it is killed, and the budget is 2 s | Held |
| | The other source, or the destination, runs the older agent | Held |
| | 24 VMs with tight budgets from three hosts, while links are reset eight times; the same with one legacy source | Held. With the legacy source it took 13.6 s, against 13.9 s before |
| | A slow pause and an easy one go to the same host | An older bug: the easy one waits for the whole slow pause. `long-pause-keeps-its-destinations-turn` |
| | Read: a source that gives a false count or none; a link that comes up during a hold | It costs each turn at most its own length, and an attempt about eight budgets |
| Packed devices | 40 to 256 of them, with 16 budgets of 1 to 20 ms | Held: no pause was over its budget. But half of these VMs, which used to be refused at once, now lose eight pauses first |
| Priority that is given back | The audit for 20 s, with 91 checks of it. Read: `stand_down` to a process that is older, or runs already | Held |

## Tests that were changed

**`pauses_fit_the_budget`.** The old rule was wrong. A test point stops the agent's only thread until the runner answers, which is a fault on the
migration's own host, and the promise excepts those. The record did not show it. In a run of 20 s, ten holds took 1 to 103 ms.

The new rule is as strict for a pause that meets no hold, or whose VM did not give up. It takes off only the time of a hold, and counts
holds that overlap once. For a fault that is recorded, the rule has always excused the whole pause. It is a little too kind in two cases, which doctored records showed:

- The destination is held for another VM after it has told this one to run, and the process is slow to do so.
- The source is held for another VM after the grant has gone, and the destination is slow to take it.

In both, a real delay passes if a hold happens to cover it. The record does not say when the grant was passed on, so it cannot tell these apart.
Devices that are slow to resume are still caught.

`reasons_are_true` no longer crashes on a migration that no call has shown. That cannot widen the time in which a fault excuses a reason. The journal does not mention it.
The simulator's test of the earlier window is enabled and otherwise unchanged. `Script::grant_turn` gains an argument whose default is the old value.
The short audit and the transcript only gain checks. `open.txt` loses three bugs and gains one.

The script for packed devices only looks for the words of one refusal, so it also passes if the VM never moves.
`promises.md` drops tight budgets from P10, but the journal lists cases that the fix does not cover, and `many-device-processes-overrun-a-small-budget` is open.

## Leads

- A legacy source has spent its one acknowledgment when its turn is held, so a regrowth during the hold ends the attempt. Read only: the legacy run had no regrowth.
- A held turn keeps its place, so beside a frozen source, heavy pauses each wait a budget, one after another. Read only.
- A source pauses a VM even if the pause cannot end before the deadline.
- No source that lies was run.
