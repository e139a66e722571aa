# Open: a repeated plain write can pass for damage

**How it showed.** The store's last write was older than every member's log. A client repeated it, and the power failed before
it reached the databases. All three called themselves damaged. It was not shown with a controller's writes. A tester of the
later fixes to the store found it.

**Cause.** That looks just like an index that is too low.

**Fix.** To believe such a repeat was tried, and [lost a confirmed write](low-index-undoes-a-conditional-write.md), so it was
undone.

**Test.** The script of this name, which is expected to fail.
