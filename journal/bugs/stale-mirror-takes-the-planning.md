# A controller whose mirror was behind took the others for dead

**How it showed.** In a run of 100,000 hollow hosts, a controller listed the store again for 20 s, and meanwhile took the planning from a sound one.

**Cause.** Its own beats reach its mirror with the store's answers, but the others' only by the watch.

**Fix.** A controller is dead only once the watch has passed the beat of ours by which it was overdue.

**Test.** `OverloadTest.AControllerWhoseMirrorStandsStillTakesNobodyForDead`, which fails without the fix.
