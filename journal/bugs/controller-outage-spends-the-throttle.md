# A controller's outage made a migration fail as `stalled`

**How it showed.** A VM that needs a short throttle was migrating while its controller was down for 8 s. It failed for good, 10
s after the controller was back. A tester of the core found it.

**Cause.** The source throttled the guest although the attempt was not armed, so no pause could follow. That spent the guest's
allowance.

**Fix.** A throttle begins only once the attempt is armed, and the wish to throttle asks for that. If the wait is long, the
attempt gives up its reservation, and the time is no evidence of a stall.

**Test.** The script of this name.

**Cost.** A migration that needs a throttle is armed sooner, and waits for one write before the throttle begins.
