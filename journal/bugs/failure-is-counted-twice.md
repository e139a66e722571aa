# A failed migration was counted twice

**Found by** an earlier check of the promises.

**How it showed.** `baton_migrations_failed_total` rose on two controllers, when the planner was frozen and replaced as it ended a migration.

**Cause.** A planner noted the name of each migration that it tried to end, and counted it on seeing it ended, even by another. It cannot go by its write's outcome, which may be unknown.

**Fix.** It notes the ending's moment too, and counts only a record that has that moment.

**Tests.** `MigrationTest.AFailureIsCountedOnceThoughItsPlannerIsFrozenAsItEndsIt`.
