# A hidden paused copy resumed with old state

**How it showed.** A source gave its VM up, and its next agent had another run directory. A store that was rolled back started the VM on that host again, in the same epoch.
Once that process had ended and the first run directory was back, the old copy resumed, without the writes since. Found by the Spin model of claims.

**Cause.** An agent recognized an adopted process in a claim by its lineage, epoch and attempt, all of which a rollback gives out again.
A claim that did not name the copy also counted as an earlier one if its epoch was not higher.

**Fix.** A process remembers the token with which it began, and each claim repeats it (`first_token`). A paused copy that has one is stale
whenever the newest claim of the record's lineage leaves it out. An operator can still adopt it.

**What is left.** A process that an agent of 0.2.0 began has no first token until it moves or restarts. It is found stale if its twin's end file exists, but not if the twin ended with its agent.
`ClaimantTest.AHiddenPausedCopyWithNoFirstToken…` shows that, and is expected to fail.

**Tests.** `ClaimantTest.AHiddenPausedCopy…`, `HiddenPausedCopy.*` and `ClaimedHandover.APausedCopyResumesOnlyIf…`. No script shows it on real processes.

**Cost.** One more field in a claim and in a process's identity. Older programs ignore both.

**Since 0.4.0** the older program is [refused](../retiring-old-programs.md), and the tests that ran it are gone.
