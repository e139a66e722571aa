# A restart of the source's agent hid a long pause

**How it showed.** A destination lost its power in the handover, and the source's agent was restarted. The guest stood still for
4 s, and a second attempt moved it. The command line said that it had paused for 2 ms, and no pause was counted as over its
budget. A review of [the earlier fix](retry-hides-a-long-pause.md) found it.

**Cause.** Only the agent's memory had the pause's start.

**Fix.** A VM that has given up tells a new agent how long it has been paused. If it then resumes there, the agent reports the
whole pause.

**Test.** The script of this name.

**Cost.** A new field from the VM's process. One of an older version lacks it.

If the destination takes the VM over instead, [it measures the pause](restarted-source-hides-a-slow-handover.md).
