# Open: a garbled sector inside the last entry stops the store

**How it showed.** A power cut garbled one sector inside the last entry of two logs of three, and the rest of the entry was
written. The store waited for `--accept-data-loss`, though nothing confirmed was lost. The script writes the torn entry itself.
A tester of the fixes to the store found it.

**Cause.** On one disk that looks just like a confirmed entry that has gone bad, so the log counts as cut.

**Fix.** None yet. To try: count it as [garbled](garbled-ends-of-all-logs-end-the-store.md) if every disk is there, no database
is ahead of its log and no whole record follows.

**Test.** The script of this name, which is expected to fail.
