# A VM stays in its rack if it can

**The problem.** Every workload that we had drained whole racks, so no VM could have stayed in its own. Placement
balanced racks and hosts, and did not ask where the source was. We noticed only when a reader's new workload sent half
of its migrations across an overloaded uplink while the source's own rack had room. The main number had hidden it: the
floor counts the bytes that did cross an uplink, so a needless crossing raises the floor too. The figures below are
therefore seconds.

**Options.** Always preferring the rack would pile everything on its last free host, even where uplinks are wide, and
nobody tells us whether they are. So a neighbour is taken if it is no busier than the best other host, give or take some
leeway. Since a host that receives faster stays less busy, this also shifts load without knowing any capacity.

Single runs on a busy machine, with links of 100 Mbit/s. Where there are two figures, they are seeds 970 and 971.

| Drain, in seconds | Before | Leeway of no VM | Of 1 | Of 2 | Of 3 |
| --- | --- | --- | --- | --- | --- |
| Half of each rack, narrow uplinks (`half-racks.toml`) | 24.0, 22.0 | 15.2 | 11.0, 13.2 | –, 12.6 | 10.7 |
| The same, all at once | 23.1 | 15.7 | 10.8 | | 10.8 |
| Three quarters of each rack, uplinks of 150 | 17.6, 18.7 | 16.7 | 16.2, 16.8 | –, 16.7 | 16.3 |
| The same with no cap on uplinks, all at once | 18.2, 18.8 | 17.6 | 17.7, 18.2 | –, 18.0 | 18.3 |
| One neighbour to five sources, 16 hosts elsewhere, no cap | –, 14.9 | | –, 15.0 | –, 15.0 | |
| The same, with uplinks of 300 | –, 17.8 | | –, 15.7 | –, 15.4 | |
| The same with no cap, and sources and neighbours of 20 Mbit/s | –, 19.1 | | –, 19.2 | –, 19.4 | |

**Chosen: two VMs.** It halves the drain where uplinks are narrow, and costs about 1% where they are not and the
neighbours are slow. Commit 5aca408 is the last without it.

**Measured again**, in turn, on 32 cores that ran nothing else: `half-racks.toml` with seeds 1401, 1402 and 1403. Every run
counts, and the drain is 40 to 49% shorter.

| Commit | Drain, s | Floor, s | Pause p50, ms | Pause p99, ms |
| --- | --- | --- | --- | --- |
| 5aca408 | 21.1, 21.5, 23.3 | 17.5, 18.3, 20.4 | 9.7, 9.2, 9.7 | 30, 25, 23 |
| 2724b8d | 11.4, 12.9, 11.9 | 10.8, 12.2, 11.2 | 10, 10, 11 | 24, 23, 23 |

**What it costs elsewhere.** The median pause rose by up to 4 ms, as more bytes meet at one host. And an operator who
drains a rack one host at a time will see some VMs move twice.

**A wrong guess.** I expected no leeway to be enough. But the other racks' hosts are starved by their uplinks only after
they have been chosen, and until then they look idle.
