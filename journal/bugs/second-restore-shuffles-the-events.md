# A second restore listed later events before earlier ones

**How it showed.** Found by an independent test of the runbook.

**Cause.** Restored events are ordered by their names. After a restore, new names were kept above those of restored migrations, drains and receipts, but not of events.

**Fix.** Events count too.

**Test.** The script of this name.
