# A paused controller forgot a refused agent, and a VM ran twice

**How it showed.** An agent that held VMs was being refused, which holds up recoveries. The controller was paused for 6 s, and
then accepted one before the agent had called again. A tester of the core found it.

**Cause.** A refusal was remembered for 5 s, pauses included.

**Fix.** It ages only [while hosts can be let in](paused-store-uses-up-the-wait-for-hosts.md).

**Test.** The script of this name.
