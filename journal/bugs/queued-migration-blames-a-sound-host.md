# After a fence, a queued migration blamed a sound host

**How it showed.** A migration had long been queued when its source was fenced. It failed at once, saying that the VM's new host
had not been heard for 25 s. A tester of the core found it.

**Cause.** The wait for a source was counted from the migration's creation, and the new source had had no reason to echo the
clock.

**Fix.** It is counted from when the migration took that source.

**Test.** The script of this name.
