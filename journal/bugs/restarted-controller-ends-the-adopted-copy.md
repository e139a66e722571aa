# After a controller restarted, an adopted copy could be ended as unrecorded

**How it showed.** The copy's agent was away, so it was still listed. A script that ended whatever was listed was no longer
refused. A review of [the fix](late-end-ends-the-adopted-copy.md) found it.

**Cause.** The refusal held only in the timeline of the adoption, and each start of a controller begins another.

**Fix.** It holds for as long as the record would follow that copy.

**Test.** The script of this name.
