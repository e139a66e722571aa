# A checkpoint failed the test of an idle VM's journal

**How it showed.** `test_an_idle_vm_begins_a_new_journal_after_a_rollback_that_nothing_else_shows` failed once in a full run, at a
load of about 200.

**Cause.** The test, not the product. It looks for a new journal that ends with input 2, the VM's second write. An agent writes its
first checkpoint some seconds after it starts, and that is an input too. On an idle machine the test has stopped the agent by then.
With 7 s of delay at any of four points before the rollback, it failed each time, and the new journal was whole but ended with input 3.

**Fix.** That agent writes no checkpoints, so the VM is as idle as the test's name says. Its assertions and limits are unchanged, and
it passes with each of those delays.
