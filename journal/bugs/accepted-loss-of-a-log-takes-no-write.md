# A store of one took no write once the loss of its log's end was accepted

**How it showed.** A bit went bad 2,000 entries from the end of the log, and the operator accepted the loss. The member logged that it
served, but answered no request. A tester of the store found it.

**Cause.** The log was cut off there, but the database still claimed the later entries. So etcd skipped as many new ones.

**Fix.** The founder lowers the database's index to the log's end. The database keeps all that it had.

That [lasted for one start](accepted-loss-of-a-log-lasts-one-start.md), until the log was padded too.

**Test.** The script of this name.
