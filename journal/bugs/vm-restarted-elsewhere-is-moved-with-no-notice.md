# A VM that was restarted elsewhere was moved with no notice

**Found by** an independent test that recorded calls under load and faults.

**How it showed.** `vm restart --elsewhere` put a VM on a host that an older rollout had yet to begin, and the rollout moved it at once.

**Cause.** Only the planner's moves began the notice again. This change of host is written for the VM's agent.

**Fix.** `Context::renew_notice` is called there too. Reading found three more places: a start that is given to another host, a record that follows its VM after a restore, and `vm adopt`. Those three have no test.

**Tests.** `LastResortTest.AVmThatIsRestartedElsewhere…`, and `vm-restarted-elsewhere-is-moved-with-no-notice`.
