# A VM's tries were all spent on legacy hosts

**How it showed.** A VM that regrows in each pause was blocked, beside a host that could have taken it. Found by an independent test of migrations.

**Cause.** A `legacy_regrowth` counted only against the one host. Every other legacy host was untried, or done in the rollout, and so came first.

**Fix.** After such a failure, every legacy host comes last for the next attempt. Only for that one, so a broken host of the newer protocol cannot take all the tries instead.

**Test.** `rollout-spends-a-vms-tries-on-legacy-hosts`, `passing-fault-leaves-a-vm-only-legacy-hosts`, and `HostFailuresTest.ARegrowthAtOneLegacyHostPutsThemAllBehindAHostThatFailedEarlier`.

The second script once failed on a crowded machine, with `pause_budget`, after the right host had been chosen. Its VM moves only if a regrowth is loaded inside a pause,
which leaves about 30 ms for that. One such wait ran out, and two later pauses were 20 and 70 ms longer than the devices need, so five undone pauses used up the allowance.
Busy loops did not bring that about again, since a pause has real-time priority. The script now runs with the timed tests.
