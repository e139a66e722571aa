# A drain that left an unrecorded VM behind was not counted as incomplete

**How it showed.** `baton_drains_incomplete` was 0, so its alert did not fire. A tester of the clients found it.

**Cause.** It looked only at recorded VMs.

**Fix.** It looks at unrecorded copies too, as the drain does.

**Test.** The script of this name.
