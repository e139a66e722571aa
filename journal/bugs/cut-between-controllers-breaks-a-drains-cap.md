# A cut between two controllers let a drain exceed its cap

**How it showed.** A drain sent 28 Mbit/s under a cap of 20, for as long as the cut lasted. A tester of the core found it.

**Cause.** The planner divided the cap by the bytes left, and sent the parts by gossip. A controller that heard none gave equal
parts, which the planner had not set aside.

**Fix.** While some live controller is not known to hear it, the planner gives equal parts too. A part that is over a second old
counts for no more than an equal one.

**Test.** The script of this name.

**Cost.** A capped drain takes longer during such a cut.
