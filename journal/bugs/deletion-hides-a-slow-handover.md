# A deletion hid a slow handover

**How it showed.** A handover took 2.6 s, and its source lost power. The VM was deleted, and the source then fenced. The pause was
never reported or counted. A tester of the operator's tools found it.

**Cause.** When the VM's record went, the planner counted the migration as it was stored, without the pause that the destination
had measured.

**Fix.** Both ways of counting a migration now share one function, which falls back on that pause.

**Test.** The script of this name.
