# A busy guest stays with a slow destination until it has stalled

Found by an independent test of the core, on 7f6ed569. It is open, and no fix has been tried. `busy-guest-stalls-on-a-slow-destination` shows it.

**How it shows.** A VM of 128 MiB rewrites 5 MiB. Late in the first copy, the link to the destination that Baton chose falls from 160 to 16 Mbit/s. Another host is idle.
One attempt; the guest is throttled in vain, and the migration fails as `stalled` after 29 s. To the other host it then moves in 6.9 s.
In a drain `stalled` blocks the VM, or brings on its last resort (not run).

**How often.** 4 of 4 (3 with this script). With 106 MiB sent and 8 Mbit/s, it once left in time. `--control` (sound link) completes in 7 s; `--early` (same fault, earlier) leaves and completes in 14 s.

**Cause (read).** `control/redirection/redirector.cc:108-114`: the cost of staying is the time to send what is dirty *once* (5 MiB, 2.5 s). That the guest dirties it again
as fast, so that staying never ends, does not enter. Nor does the planner try another host when such an attempt ends as `stalled`.
