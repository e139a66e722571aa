# A long pause went on after its limit was lowered

**Found by** an independent test of migrations.

**How it showed.** The limit was lowered to 3 s, the guest stood still for 17 s, and the migration showed a budget of 3 s.

**Cause.** A pause kept the budget that it began with, since that is what its process's watchdog was given.

**Fix.** The agent ends the pause at once if it is not predicted to fit the new limit, and otherwise by four fifths of it. The process gives up only within the new limit too. The watchdog still has the old one, so the change is [pending](../confirming-orders.md) until that pause is over.

**Tests.** `SourceTest.EndsAPauseWithinABudget…` and its neighbours, `LongPause.IsUndoneAtOnceIfItNoLongerFits…`, and `shortened-long-pause-goes-on`.
