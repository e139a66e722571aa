# A VM ran twice because an attempt's number came round again

In seed 95523470 of the simulator, a destination that had not heard of a restore still waited for attempt 29. The
restored store opened another attempt 29 to that host, which took the offer for its old attempt and ran the VM. It then
heard of the restore, found that its copy matched no record, and refused the attempt, so the source resumed.

Every host ends its attempts in a new generation, but only once it has been told, and controllers can hear a host that
cannot hear them.

Three rules now stand in the way. A host is not chosen until it has reported, which it does only after it has heard. An
offer names the lineage of the record, and a destination ignores any other. And since an older peer names none, an
unrecorded copy never refuses an armed attempt with the number that it arrived by.

`Rollback.ADestinationThatHasNotHeardOfItDoesNotTakeANewAttemptForAnOldOneWithTheSameNumber`,
`TakesNoOfferFromAnotherLineage` and `NeverRefusesAnArmedAttemptWithTheNumberThatAnUnrecordedCopyArrivedBy` show one
each.

An offer has one more field. In the last case the source stays paused until an operator adopts the copy.
