# A restarted controller did not know what a VM started from

**How it showed.** `started_from` was empty at a controller that had restarted, until the VM next started or moved, or its host attached anew. Found by reading the code.

**Cause.** A host said it in one heartbeat, and controllers kept it only in memory.

**Fix.** The writes that report a start, an arrival or the end of an attempt carry it, and the record keeps it with its epoch. A controller that missed the heartbeat answers from there.
Repeating it in heartbeats would have added to all controllers' gossip.

A copy that is adopted after a restore is reported by none of those writes, so since 0.4.0 its host sends one more `STARTED`.

**Test.** `tests/incidents/test_news_of_a_start.py`, and `RecordTest.OnlyTheHostThatRunsTheVmSaysWhatItStartedFrom`.

**Cost.** Two more fields in a VM's record, about 20 bytes, and no more writes. Earlier versions ignore them.
