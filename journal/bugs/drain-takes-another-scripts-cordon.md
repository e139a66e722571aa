# One drain took another's cordon

**How it showed.** A script worked on a host under the cordon of its cancelled drain. A second script with the same
certificate drained the host and lifted its own cordon. Both were gone, and a VM landed on the host.

**Cause.** A new drain replaced the cordon of a cancelled or incomplete one with the same owner and reason, taking it
for an earlier try of its own.

**Fix.** No cordon is ever replaced.

**Tests.** `drain-takes-another-scripts-cordon.py`;
`CordonTest.ADrainThatIsTriedAgainLeavesTheCordonOfTheTryThatFailed`, which replaces the test of the old rule.

**Cost.** A script that retries a drain and never undrains is refused after 32 tries on one host. `baton host undrain
HOST` lifts them all.
