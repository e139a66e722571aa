# A completed migration was first shown with a pause of 0

**How it showed.** In 4 of 15 moves of an independent test of real guests. The figure came a moment later.

**Cause.** The destination's claim completes a migration, and the source's tally follows. The destination's own figure was used only once it was clear that none would.

**Fix.** That figure is shown meanwhile. It lacks the trip of one message, so the source's may be a little larger.

**Test.** `test_a_completed_migration_has_a_pause_before_its_source_has_reported`.
