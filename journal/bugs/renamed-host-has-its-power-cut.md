# A renamed host had its power cut

**How it showed.** A host with an outlet and a VM was renamed as the runbook says. After the wait the machine was cut under its old name, with its guest running.
Found by an independent test of fencing.

**Cause.** The new agent's orders replaced the old name, so `baton-beat` withdrew the beat of the new one. The old name's beat looked stopped.

**Fix.** A renamed agent first has the old name's beat withdrawn. That cannot help a machine which reboots into its new name, so the planner also counts
a later name of the same machine as a sign of life.

**Test.** The script of this name, and the two tests of names in `tests/fencing/test_signs_of_life.py`.
