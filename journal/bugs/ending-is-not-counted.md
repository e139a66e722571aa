# A migration's ending was not counted if the store's answer was lost

**How it showed.** After a cut of 0.1 s between controller and store, 38 of 40 endings were counted. Three alerts fire on a
single ending. A tester of the clients found it.

**Cause.** The planner counted an ending only when it heard that its write had committed.

**Fix.** It notes the migrations that it tries to end, and counts each when its mirror shows that. One whose VM is deleted
before its source's tally comes is counted too.

**Test.** The script of this name.
