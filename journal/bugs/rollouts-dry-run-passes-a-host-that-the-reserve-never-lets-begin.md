# A rollout's dry run passed a host that its reserve never let begin

Found by an independent test of the operator's tools, in plain use.

**How it showed.** One host was four times the size of the others. The dry run found nothing blocked. The rollout left that host pending for good, saying that 20% must stay free and 71% was free.

**Cause.** The dry run asked only whether some host left the reserve. The wait quoted the room with no host out.

**Fix.** Both now ask what would be free with that host out, and name it.

**Test.** The script of this name.

The same test followed the manual into two dead ends. `baton rollout fail` of a dead host counts as a failure, and so can halt the rollout. After a restore, the lease of a worker that was not root
needs `release --force`. In both cases `baton rollout show` names the way out, so the pages were corrected and the code was not changed.
