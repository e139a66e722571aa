# A drain finished while a deleted VM still ran on its host

**How it showed.** **How it showed.** `scripts/check-promises` found it with seed 370422. A host's agent had been
killed, and its one VM was then deleted. The host's drain became `FINISHED`, which says that every VM has left, and the
VM ran on there until the agent returned.

**Cause.** **Cause.** A drain left out every VM that was being deleted, also one whose host had yet to end it.

**Fix.** **Fix.** Such a VM remains for as long as its record has that host as its owner, and the drain says what it
waits for.

**Tests.** **Test.** The script of this name.

**Cost.** **Cost.** That drain now waits until the host returns or is fenced, as it would for any other VM.
