# A changed time limit killed the wrong commands

**Found by** an independent test of the command line.

**How it showed.** A limit that had been removed still killed a command, and a lower one killed a command that was under way.

**Cause.** The watchdog was given the limit as the last renewal had shown it. That could be half a minute old, and a newer one applied to commands that had begun before it.

**Fix.** The watchdog keeps only the lease. At the limit the worker renews, and kills the command only if the answer still says so. A running command's limit never falls. The cost: a worker that is frozen, or reaches no controller, lets the command run to the end of its lease.

**Tests.** `test_a_lower_time_limit_kills_no_command_that_is_under_way`, and `removed-time-limit-still-kills-the-command`.
