# A host that was put back on 0.3.0 cannot take a VM that has moved often

**How it showed.** Claims were sealed beside it, and a fenced host's VM stayed down. Found by an independent test of the upgrade.

**Cause.** A host counted as old only if its record had no storage, and it kept the one that its newer agent had reported.

**Fix.** The record notes a run whose agent reports none.

**Test.** The script of this name.
