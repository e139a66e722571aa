# A member that restarted for a revocation made a refused put, and the store split

**How it showed.** A key was erased during a quota alarm, a put was refused, and the alarm was cleared. Before the next write, one member's
list of revoked certificates changed. That member alone then had the refused value, and its revisions were one ahead for good. Once it led,
writes were confirmed that the others never made. A tester of the store found it.

**Cause.** Only a founder [skipped refused puts](refused-put-displaces-a-confirmed-one.md). The restart for a revocation is the other time that etcd
starts on a database that it has used, and a clean shutdown does not save its place in the log either.

**Fix.** Both now skip them in the same way. If a put and a later clearing of an alarm are still to be replayed after that, the member gives up its identity, and joins anew.

The tester also saw, by reading, that nothing was skipped if the database had any alarm, such as one that was raised after the forgotten one had ended.
The rule now goes by each alarm that the log shows in force and the database lacks.

**Test.** The script of this name. `APutThatItRefusedIsSkippedThoughAnotherHasBeenRaisedSince` has the second case, with a made-up log.

**Cost.** The restart reads the log once more. If a refused put is in the log and nothing has been written since, it may become a rejoin, and if another
member is down just then, the store waits for that one.
