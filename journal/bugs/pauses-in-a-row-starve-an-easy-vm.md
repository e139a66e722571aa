# Open: pauses that ask for quiet, one after another, starve other sources

**How it shows.** A tester of pauses and deadlines found it. Fourteen VMs with little time to spare move to one host, and an easy VM from another host
misses its deadline on an idle link. The simulator met it too, in seed 643000608 at edd8892: an easy VM's host was kept quiet for most of 6 s.

**Cause.** A destination keeps its other sources [quiet](grant-waits-behind-other-migrations.md) for the whole of such a turn, and the next turn begins at once.
There is a bound for each attempt, but none on the share of the destination's time.

**Not fixed.** Two remedies were considered, and neither was built, since there was no time left for the campaign that each would need.

- A rest after each spell of quiet. It makes the tight pauses wait instead, so that they can miss their deadlines, and a legacy source waits with its only acknowledgment spent.
- Quiet only once the devices have nearly stopped. That does not help where a long path asks for it. And the guest would be paused before the other sources had answered.

**Test.** The script of this name, which is expected to fail.
