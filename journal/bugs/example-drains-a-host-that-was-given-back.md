# The example could drain a host that had been given back

**How it showed.** `examples/drain.py` read its etag from a frozen controller, which answered with that of a later moment. A
tester of the clients found it.

**Cause.** It lacked the command line's [fix](stalled-read-undoes-a-newer-change.md).

**Fix.** It reads again after a slow answer, and docs/api.md tells clients to.

**Test.** The script of this name.
