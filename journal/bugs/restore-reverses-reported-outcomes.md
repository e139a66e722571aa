# A restore reversed outcomes that had been reported

**How it showed.** After a restore, a migration that had been reported COMPLETED was FAILED, and one that had been
cancelled moved its VM.

**Cause.** The backup had both as running, and the planner decided them again from where the VMs now were.

**Fix.** A migration records the generation in which it was made. In any other it ends at once as `OUTCOME_LOST`, unless
its outcome was already certain in the backup. It is a state of its own, so that `FAILED` still means that the VM did
not move. A running drain of an earlier generation may have been cancelled too, so it counts as paused until an operator
resumes it.

**Tests.** `restore-reverses-reported-outcomes.py`; in `RestoreTest`, `AMigrationThatMayHaveBeenCancelledMovesNothing`,
`ADrainThatMayHaveBeenCancelledMovesNothingUntilItIsResumed` and
`AMigrationIsNotCalledCompleteBecauseItsVmIsFoundOnItsDestination`. Three tests that expected the second decision now
expect none.

**Cost.** Clients must know one more final state. After a restore, an operator starts such migrations again and resumes
drains. Migrations and drains that an earlier version left unfinished are treated alike, if that store had ever been
restored.
