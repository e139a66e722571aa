# A source that connected during a pause was not told to be quiet

**How it showed.** In the simulator's seed 721701015, at 26e7681c, a pause took 157 ms against a budget of 150, with no fault. The destination had silenced
its other sources. A new one then connected, and had filled the destination's link by the time of the grant, which took 44 ms.

**Cause.** The destination told its sources only when the paused VM had news, and that has none while its devices stop.

**Fix.** It also tells them when an arrival gets a link.

**Test.** `Quiet.ASourceThatConnectsDuringATightPauseWaitsForItsEnd`, which fails without the fix. The seed passes too.
