# Hosts that made room exceeded a drain's cap while the planner was unheard

**How it showed.** It was a known limit of [rollouts](../rollouts.md).

**Cause.** A controller that does not hear the planner gives each host an equal part of a drain's cap. It counted only the drain's hosts, and gave one that made room a part on top.

**Fix.** Both it and the planner count those hosts too.

**Test.** `PackingTest.TheyShareItWhileAControllerDoesNotHearThePlannerToo`.
