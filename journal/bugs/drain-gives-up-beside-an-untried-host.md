# A drain gave up on a VM beside an untried host

**How it showed.** After 20 migrations had lost their peers the VM was blocked, though a sound host had room. Found by a review of ordinary use.

**Cause.** The limit was fixed, so that a source which reaches no host would not try for ever.

**Fix.** The limit grows by one for each host, so every host gets its turn and the drain still ends. The cost: in a large fleet such a source tries for much longer. `--time-limit` bounds that.

**Test.** `HostFailuresTest.ADrainTriesEveryHostBeforeItBlocksAVmForLostPeers`.
