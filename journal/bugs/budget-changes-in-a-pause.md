# A new budget applied to a pause that was under way

**How it showed.** A budget that was cut just after the grant made the source ask for a refusal at once, which can only lengthen
the pause.

**Cause.** The source took new settings at every stage, while the VM's watchdog kept the budget that it had been given.

**Fix.** A pause keeps the budget that it began with. A new one applies from the next.

**Tests.** `SourceTest.DoesNotAskAnySoonerIfTheBudgetIsCutAfterTheGrant`.

**Cost.** None.
