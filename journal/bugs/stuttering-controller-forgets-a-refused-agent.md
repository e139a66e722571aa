# A controller that was paused again and again forgot a refused agent

**How it showed.** The pauses were of 1.15 s. A recovery was accepted, and the VM ran twice. A review of [the
fix](paused-controller-forgets-a-refused-agent.md) found it.

**Cause.** After a gap of 1 s a controller hangs up on agents for a moment, but only one of 1.5 s was left out of the time in
which hosts could call.

**Fix.** Every such gap is left out.

**Test.** The script of this name.
