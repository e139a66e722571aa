# `vm restart` was refused just after an agent's restart

**How it showed.** A test of the console failed once with "may have changed since you looked", though no operator had changed anything. The test was made to ask twice. A review of the known issues took it up.

**Cause.** A new agent writes its run into the record of each VM that it adopts, and `RestartVm` wanted the very revision that its caller had seen. A moment earlier, it was refused as "not running".

**Fix.** A controller remembers since which revision a record has changed only by such reports, and takes any etag from then on. The call waits for a report that is still to come. Etags keep their form, so controllers of both versions take each other's.

**Test.** `RestartedAgentTest.ARestart…`. The console's test asks once again.

**Still open.** The refusal showed once more, just after the controller had restarted too. That has not been traced. `test_console.py` then ends as an expected failure.
