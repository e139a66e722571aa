# A restarted controller does not know what a VM started from (open)

**How it shows.** `started_from` is empty at a controller that has restarted, until the VM next starts or moves, or its host attaches anew. Found by reading the code.

**Cause.** A host says it once, and controllers keep it only in memory. `trouble` is sent in the same way, but again with each failed start.

**No fix was built.** Repeating it for every VM would add to all controllers' gossip. Putting it in the record would not, but changes a stored format.

**Test.** `tests/incidents/test_news_of_a_start.py`, which is expected to fail.
