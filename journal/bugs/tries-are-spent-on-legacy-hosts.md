# A VM's tries were all spent on legacy hosts

**How it showed.** A VM that regrows in each pause was blocked, beside a host that could have taken it. Found by an independent test of migrations.

**Cause.** A `legacy_regrowth` counted only against the one host. Every other legacy host was untried, or done in the rollout, and so came first.

**Fix.** After such a failure, every legacy host comes last for the next attempt. Only for that one, so a broken host of the newer protocol cannot take all the tries instead.

**Test.** `rollout-spends-a-vms-tries-on-legacy-hosts`, `passing-fault-leaves-a-vm-only-legacy-hosts`, and `HostFailuresTest.ARegrowthAtOneLegacyHostPutsThemAllBehindAHostThatFailedEarlier`.
