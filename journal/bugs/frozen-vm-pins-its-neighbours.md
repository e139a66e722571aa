# A VM that froze in its pause kept its neighbours from pausing

**How it showed.** A process was stopped as its pause began. Its migration never ended, and a healthy VM on the same host missed
its own deadline.

**Cause.** The agent waited for the process with no limit, and meanwhile kept the pause's claim on the link and its real-time
priority.

**Fix.** Both are given up one tick after the budget, and the attempt ends at the deadline. The migration then shows as cleaning
up until the process has answered.

**Tests.** The script; `SourceTest.LeavesTheLinkToOthersOnceThePauseOfASilentProcessIsOver`.

**Cost.** None.
