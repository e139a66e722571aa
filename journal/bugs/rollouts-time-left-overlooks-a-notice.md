# A rollout's time left overlooked a notice

Found by an independent test of the operator's tools, in plain use.

**How it showed.** `baton rollout show` counted down to 2 s, while a VM on a pending host had a day's notice.

**Cause.** The time came from the pace alone, and was withheld only once nothing else was left to do.

**Fix.** It is withheld while a VM that is yet to move must wait for longer than that time. Every worker's call answers with the rollout, so at first only 250 emptying and 250 pending hosts were looked at,
and a larger rollout could still give too short a time. Now the mirror indexes the VMs that have a notice or a window, and the answer is kept for 20 µs for each of them: 2 s with 100,000.

**Tests.** The script of this name, and `RolloutTest.ItsTimeLeftOverlooksNoNotice…`.
