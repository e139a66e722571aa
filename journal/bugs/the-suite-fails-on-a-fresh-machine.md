# The suite failed on a machine that had just booted

**How it showed.** A commit passed twice on a machine that had been in use, and then failed in CI. That output was lost, so this is only its likely cause. On a fresh
machine, `test_on_a_stock_kernel_agents_have_only_cubic_and_tenants_keep_bbr` failed 33 times of 33: "cannot choose Cubic".

**Cause.** Where BBR is the default, a process without capabilities may choose Cubic only once `packaging/allow-congestion-control` has run. A workload's
runner runs it, but that fails, silently, in a test's network namespace. The sanitizers' drains run outside one, and used to come before the timed tests.
Once the timed tests came first, they passed only if someone had run a workload, or the suite, since the machine booted.

**Fix.** `scripts/test` runs that script before any test. So the agents of every test also have the same algorithms in a machine's first run as in its second.
