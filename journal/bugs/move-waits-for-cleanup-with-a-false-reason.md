# A move that waited for a host's cleanup gave a false reason

**How it showed.** A migration to a host that still held a copy from an earlier attempt said that it waited for bandwidth and room. Found by reading.

**Cause.** The planner waits for such a host, and the migration's view did not know of that wait.

**Fix.** The view names the host, if it is the source, the named destination or the only one with room.

**Test.** `MigrationTest.OneToAHostThatHasYetToCleanUpSaysSo`.
