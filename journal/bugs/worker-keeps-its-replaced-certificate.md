# A rollout's worker kept a certificate that had been replaced

**How it showed.** An independent test of the runbook replaced the authority during a rollout. The worker reached no controller again, and killed its command half way.
A plain renewal did the same, once the old certificate was revoked.

**Cause.** The command line read its certificate once, as it started.

**Fix.** Before each try of a call, and when a watch ends, it looks whether the files have changed, and if so dials again with them. While they are half replaced, it keeps the old ones.
That costs three `stat` calls a try.

**Test.** `worker-keeps-its-replaced-certificate`.
