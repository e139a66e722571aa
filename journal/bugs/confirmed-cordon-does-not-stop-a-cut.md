# A confirmed cordon did not stop a cut

**How it showed.** One controller confirmed a cordon, and the planner, whose mirror lagged, then stored its intent to cut that host. Found by an independent reading of the code.

**Cause.** The brake read the mirror, and the write had no condition on cordons.

**Fix.** The intent compares the two keys that cordons write, as placements do. A cordon that comes after the intent may still be too late.

**Test.** `Evidence.ACordonThatWasConfirmedBeforeTheIntentStopsACutThoughThePlannerLags`.
