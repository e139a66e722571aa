# A drain's cap was exceeded beside a migration that was started by hand

**How it showed.** Three hosts of four had such a migration, and together they sent 1.75 times the drain's cap.

**Cause.** The cap was divided among the hosts that ran a migration of the drain. The others got an equal part on top.

**Fix.** It is divided among all of the drain's hosts that have anything to send.

**Tests.** `drain-cap-is-exceeded-beside-a-migration.py`.
