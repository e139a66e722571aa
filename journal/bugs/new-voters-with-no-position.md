# A new cluster waited for ever for hosts that were all up

**Symptom.** Now and then a new fleet of 98 hosts and two controllers created no VM, with no fault.

**Cause.** The planner named hosts as the next voters as soon as they had registered. If the second controller began its timeline before their Welcomes,
their first positions were provisional, so they could not vote. A fleet of up to 30 gets out of that by hearing every host. A larger one never did.

| Option | Why not, or why |
| --- | --- |
| Name a voter only a second after it has registered | It makes the race rarer, and does not end it |
| Name only hosts that hold a position | The planner knows that only of its own hosts |
| **Count a voter that is in its first run** | An agent that has never ended cannot have lost a position, so having none is a true answer |

The fleet's start hung in 3 runs of 120 before, and in none of 240 after. `VotersWithNoPositionTest` has both sides of the rule.

**Wrong turn.** The first version still hung in 13 runs of 240. It passed over hosts that had been counted as blank while the fleet was small. Only those runs show that case.

**Left.** If most of those agents also restart before the timeline is confirmed, the cluster waits for an operator, as after the loss of their disks.
