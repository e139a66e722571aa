# A host was up before it had reported

After a restore, a host was listed as up as soon as it attached. It was cut off before it had listed its VMs, the
runbook's checks passed, and `vm recover` started a second copy.

Nothing recorded that a host's list had been taken in, and a recovery asked only about the owner.

A host's record now takes the new generation only after its list is stored, or when it is fenced, and until then the
host is not up. A recovery, or the adoption of a paused copy, is refused while any host is in neither state, and the
refusal names them. Such a host cannot be removed either.

The reproduction `host-is-up-before-it-has-reported` shows it, and so does
`AHostThatIsAttachedButHasNotReportedIsNotUpAndHoldsUpRecoveriesNamesAndPausedCopies`.

After a restore, one host that is away holds up every recovery until it returns or is fenced. A host that the backup has
as fenced must be fenced again.
