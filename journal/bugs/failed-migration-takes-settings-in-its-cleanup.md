# A migration that had failed took new settings while the storage was away

**How it showed.** With the shared storage read-only, a migration was still `RUNNING` 5 s after its source had aborted, and took a new pause
budget. It then failed for its old deadline. An independent test of the core found it.

**Cause.** A host closes an attempt only after it has written to the storage, and the planner knew only of closed attempts.

**Fix.** A host whose `CLOSE` or `REFUSE` must wait sends `ABORT`, if the failure is final. The planner judges that ending at once. The attempt
stays in the record until it is closed, so no recovery runs into a claim that still names the destination. A source that is cut off can send nothing, so
past its deadline a migration also refuses any settings but a longer deadline.

**Cost.** One more write for a final failure of an armed attempt. An older controller ignores `ABORT`.

**Tests.** The script of this name, `MigrationTest.AnAbortIsRecordedBeforeItsHostsCanCloseTheAttempt`, `PastItsDeadlineItTakesOnlySettingsThatGiveItMoreTime`, and
`ClaimedHandover.AFailureThatIsFinalReachesTheStoreWhileTheStorageHangs`.
