# Regrowth with a legacy peer was called `pause_budget`

**How it showed.** A device regrew at each pause, and took 50 ms to stop and to resume. The migration to a legacy host failed
with `pause_budget`, and named neither the regrowth nor that host. A tester of the core found it.

**Cause.** The tries had spent the guest's allowance, and the last attempt's refusal for that replaced the earlier reason.

**Fix.** The reason stays `legacy_regrowth` in that case, with its advice, and says that the allowance is spent.

**Test.** The script of this name.

**Cost.** Such a migration still ends before half its deadline. To go on would cost the guest more than its second.
