# A repeated plain write passed for damage

**How it showed.** The store's last write was older than every member's log. A client repeated it, and the power failed before
it reached the databases. All three called themselves damaged. It was not shown with a controller's writes. A tester of the
later fixes to the store found it.

**Cause.** That looks just like an index that is too low.

**Fix.** To believe such a repeat was tried, and [lost a confirmed write](low-index-undoes-a-conditional-write.md), so it was
undone. Now each check of a running member notes, with the database's newest revision, an entry that etcd had committed by then. A
later entry cannot have made that revision, whatever the database's own index says.

**What is left.** A store of one makes no such checks. Its log lacks its last write only after at least 64 MB of reads.

**Test.** The script of this name, and `ReplayTest.ARepeatOfAWrite…`.

**Cost.** The file `erasures` has one more line, which earlier versions skip.
