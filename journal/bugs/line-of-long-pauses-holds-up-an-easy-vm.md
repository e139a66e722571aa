# An easy VM waited in line behind long pauses that it could pass

**How it showed.** Twelve VMs whose devices take 10 s to stop were moving to one host. An easy VM missed a deadline of 6 s
there, on an idle link. A review of [an earlier fix](long-pause-with-more-state-keeps-the-turn.md) found it.

**Cause.** The slow VMs' pauses begin a second apart, and turns were given strictly in order.

**Fix.** A pause may pass those that wait if its whole budget ends a second before the devices of any of them could have
stopped. It does not count against their turns, so nobody waits longer than before.

**Test.** The script of this name, and `PauseTurns.LetAShortPausePassSlowOnesThatWaitAndDelayNone`.
