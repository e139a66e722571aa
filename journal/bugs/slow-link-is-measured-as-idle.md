# A destination whose link has turned very slow reports that nothing arrives

**How it showed.** `SlowDestination.ItsLinkIsLeftThoughTheAttemptIsArmed` failed after changes that only shifted its timing. The VM stayed with the slow host for 107 s. With other seeds it stayed in 29 runs of 200.

**Cause.** The first chunk only starts a measurement, and an interval with no other chunk ended it. Chunks that came over 500 ms apart were each the first, so every report said 0,
and the controller had no rate to compare. The test had passed when two chunks happened to share an interval.

**Wrong guess.** That the last chunks were all in flight, so that the source no longer called the path busy. The trace showed it reporting the limit throughout.

**Fix.** A measurement that has had one chunk waits up to 3 s for the second. The VM now leaves with all 200 seeds.

**Test.** That test, unchanged.
