# A rollout's time left overlooked a notice

Found by an independent test of the operator's tools, in plain use.

**How it showed.** `baton rollout show` counted down to 2 s, while a VM on a pending host had a day's notice.

**Cause.** The time came from the pace alone, and was withheld only once nothing else was left to do.

**Fix.** It is withheld while a VM that is yet to move must wait for longer than that time. Every worker's call answers with the rollout, so only 250 emptying and 250 pending hosts are looked at.
A larger rollout can still give too short a time until it comes within 250 hosts of that VM.

**Test.** The script of this name.
