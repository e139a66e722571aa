# Spreading the voters

**The problem.** The voters were the first 15, by name, of each rack's first host. Where names follow the floor that is 15 racks side by side, and the loss of eight
stopped every migration and recovery in a fleet of any size (`eight-racks-stop-the-fleet`).

| Choice of racks | Fewest neighbours that hold a majority, of 30 racks | Of 100 | Of 1,000 |
| --- | --- | --- | --- |
| The first by name | 8 | 8 | 8 |
| By a hash of the name: the median of 1,000 random draws, and the worst | 12, 8 | 33, 14 | 302, 80 |
| **One from each of 15 equal sections**, at worst | 14 | 42 | 402 |

The figures are arithmetic, not runs. A hash is simpler, but leaves some fleets badly off for good, and nobody would know. Where names do not follow the floor, sections are as good as a hash.

- Numbers in names are compared as numbers. In plain order, rack-1, rack-10 and rack-100 would be one section's.
- Within a section the rack with the lowest hash gives the voter. Taking every n-th rack would replace most voters each time that a rack was added.
- Racks that are down stay in their sections, so a failure moves only its own voters.
- With fewer than 15 sections that can give one, the second voters are spread evenly too. They used to go to the first racks, so that four racks of ten held a majority.

The choice depends only on the fleet as it is, and the planner makes it again whenever a host changes, and when it starts. So an upgraded cluster, and one that grew rack by rack,
need no step of their own. The hand-over between old and new voters is unchanged.

**What it does not do.** A site with over half of the racks holds a majority. Equal votes for sites would let a few racks in two small ones stop a large one.
