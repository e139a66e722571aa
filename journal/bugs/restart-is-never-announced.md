# A restart was not shown for its notice

**Found by** an independent test that recorded calls under load and faults.

**How it showed.** Beside a rollout, `vm show` named only that rollout's move until a drain shut the VM down. During another migration it showed nothing, while the notice ran out.

**Cause.** `planned_move` had only the soonest move, and none while a migration ran. The notice counted regardless.

**Fix.** A restart is shown first, with any sooner move beside it. Other causes' moves are shown during a migration, which also mends the plain notice of a drain that begins then. A restart's notice begins again when any other migration of the VM ends.

**Tests.** `LastResortTest.ARestartIsShownBeforeAMove…` and the two after it, and `restart-is-never-announced-beside-a-rollout`.
