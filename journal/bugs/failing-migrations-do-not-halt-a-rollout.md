# A rollout went on disturbing VMs when every migration failed

**How it showed.** Its author saw it in reading the rules. A cause that stops every migration had each VM of the fleet copied, throttled and given up.

**Cause.** A host whose VM fails to move is blocked and gives its place to the next. Only hosts that a worker reported failed counted toward a halt.

**Fix.** The planner stores a halt once most of the latest window of hosts, or of the latest five, were blocked that way. These rules were turned down on paper:

| Halt | Why not |
| --- | --- |
| At `--max-failures` blocked hosts | One stubborn VM would halt a default rollout |
| Once more are blocked than done | A cause that begins half way would reach all the rest |
| At a window of them in a row | If half of all migrations fail, some hosts still empty |

**Test.** `RolloutTest.ItHaltsOnceMigrationsKeepFailingHoweverManyHostsWereDoneBefore`, which fails without the fix, and `StubbornVmsHereAndThereDoNotHaltIt`.
