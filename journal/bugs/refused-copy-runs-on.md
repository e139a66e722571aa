# A copy ran on after it had learned that another held its claim

**How it showed.** It was a known limit of [claims](../claims.md). After a false fence, the old copy's agent was refused the claim and only held back its
journal. A simulated guest still answered reads with old values, and a real guest still wrote to its disks.

**Cause.** A VM's process could be paused only within a migration.

**Fix.** The agent tells the process to suspend its guest. That outlasts the agent. The guest goes on only once the record and the claim both name it, and a suspended copy
that no record names does not try for the claim. A claim from the copy's own past suspends nothing, since an agent that writes no claims leaves one standing.

**What is left.** A running copy reads its claim only when its agent starts, and before a pause or a restart. A read a second for each VM would load the storage most when controllers are down.
A process of an older version ignores the command.

**Tests.** `ClaimedHandover.ARunningCopyIsSuspendedWhileALaterOneHoldsTheClaim` and the two after it, `SlowBackend.ASuspendedGuestStaysStoppedWhateverBecomesOfItsAgent`, and
`tests/incidents/test_a_running_copy_loses_its_claim.py`.
