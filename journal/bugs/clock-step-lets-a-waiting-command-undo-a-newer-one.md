# A step of the clock let a waiting command undo a newer one

**How it showed.** `host undrain` waited on a dead link. The host was drained again, and called safe. The controller's clock was
stepped a minute ahead, and the waiting command then lifted the new cordon. A tester of the clients found it.

**Cause.** The cluster's clock stands still while no controller runs. So that calls from before an outage would not count as
made during the wait, the wall clock could rule a call out.

**Fix.** No wall clock is used. A receipt says which monotonic clock timed it, and only that same clock can rule it out.

**Test.** The script of this name.

**Cost.** Receipts have two more fields. A command that is given while no controller runs is refused if the same thing was
changed just before the outage, by a controller on another machine or before a reboot. It says to look again.
