# A host could switch a simulated VM off for good

**How it showed.** In one of the simulator's store mistakes, a lying owner reported that its VM had powered off. No host ran it again.

**Cause.** The record took that word for any VM, but `vm start` is only for real guests.

**Fix.** The report is ignored for a simulated VM.

**Test.** `RecordTest.OnlyARealGuestCanBeReportedAsPoweredOff`.
