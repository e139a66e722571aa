# An agent lost a SIGTERM that came while it started itself again

**How it showed.** An agent was stopped just after a restore. It attached and ran on, and its successor said that another agent was using
the run directory. A tester of restores met it by chance.

**Cause.** The agent's loop had ended, but its signal handler was still in place. The signal was caught, and then the program was replaced.

**Fix.** An agent that is about to start again first gives SIGTERM and SIGINT their default action. It then looks for one that it has
already caught, and if there is one, it stops instead.

**Test.** The script of this name.

**Cost.** Three more descriptors in each agent. An agent that is stopped at that moment ends by the signal, and not with status 0.
