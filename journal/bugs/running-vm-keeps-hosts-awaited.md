# A running VM kept the hosts awaited for ever

**How it showed.** Every host had lost its data directory, and an armed attempt had been refused in a new timeline. Its VM ran
on. The cluster awaited its voters for good, and every migration failed. Seeds 530045720 and 520228560 of the simulator found it.

**Cause.** Hosts that have no position are awaited until no VM waits for them. That VM counted as waiting, since its next start
would be held, but it was shown as running, so no operator would recover it.

**Fix.** A VM that its owner's present run has said to run does not count.

**Test.** `ArmedAttemptTest.AVmThatRanOnThroughItsRefusalDoesNotKeepHostsWithNoPositionAwaited`.
