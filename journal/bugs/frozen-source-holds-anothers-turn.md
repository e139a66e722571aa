# A frozen source made another host's VM miss its deadline

**How it showed.** With a budget of 2 s and a deadline of 3 s, a VM's turn was held while its destination waited for a frozen
source to fall quiet. It paused too late. A tester of the fixes to pauses found it.

**Cause.** [The hold](grant-waits-behind-other-migrations.md) could last a whole budget.

**Fix.** It lasts 400 ms at most.

**Test.** The script of this name.
