# `BatonVmsDown` lacked the cause that its runbook goes by

**How it showed.** Found by an independent test with a real Prometheus. The runbook said to go by the alert's label `cause`, and it had none.

**Cause.** The rule sums that label away, so that the minute does not start again when a VM's cause changes.

**Fix.** The alert has the annotation `causes`, with a count for each, and the runbook names that.

**Test.** The last case in `tests/monitoring/alerts_test.yml`.
