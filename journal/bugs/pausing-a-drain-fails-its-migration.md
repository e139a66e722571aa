# Pausing a drain starved its running migration

**How it showed.** Five seconds after a drain of ten hosts was paused, its one migration was held to a tenth of the cap,
and missed its deadline.

**Cause.** The planner stopped dividing a paused drain's cap, so each host fell back on an equal part.

**Fix.** The planner goes on dividing it until the drain is over, and only starts nothing.

**Tests.** `pausing-a-drain-fails-its-migration.py`.
