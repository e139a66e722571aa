# An upgrade forgot that outlets had been checked

**How it showed.** A host lost its power just as the planner was upgraded. Its outlet read "off", but counted as unchecked, so its VM stayed down.
Found by an independent test of the fix for [a retired host's outlet](retired-host-rejoins-with-its-old-outlet.md), which had caused it.

**Cause.** A check of 0.2.0 names no run, and was taken to be of an earlier one.

**Fix.** The planner compares the revisions of the check's record and of the run. Believing every old check would have brought the first bug back.

**What is left.** A hold rewrites that record too, so a check that one has followed cannot be dated. Such a host waits for an operator if it is silent at the upgrade.

**Test.** The script of this name, and `test_an_upgrade_does_not_believe_a_check_from_before_the_host_was_cabled_anew`.
