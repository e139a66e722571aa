# A VM moved after its drain's cancel was confirmed

**How it showed.** The planner was frozen, and another controller confirmed `drain cancel`. The VM moved 0.7 s later. A tester
of the core found it.

**Cause.** The call writes only the drain, and only the planner passed that on to its attempts.

**Fix.** Every controller tells its own hosts, as soon as its mirror shows the drain cancelled or the host undrained. Each view
of the record that it sends says so too, including the answer to a request to arm.

**Test.** The script of this name.

**Cost.** An agent of an earlier version still hears of it only with the record's next change.
