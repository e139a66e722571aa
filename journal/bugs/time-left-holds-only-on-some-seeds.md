# A drain's time left was withheld, or over a fifth off, on a third of all seeds

**How it showed.** An unrelated change made `SharedNetwork.AnUplinkThatIsDeclaredIsNamedWithoutDoubt` fail. We then ran the tests of the forecast on 60 seeds each.

| Failures in 60 | 0ce8a3db | Now |
| --- | --- | --- |
| A limit of one migration at a time | 23 | 0 |
| A narrow uplink | 11 | 2 |
| The same, declared | 16 | 3 |
| The busiest host's link | 1 | 1 |

**Cause.** A busy host's mean rate ended at its last report, and a resting host's at the present, so their sum swung by a fifth when hosts took turns. And behind a shared uplink the best rate that a host has had was taken for its link's, though it is only a share.

**Fix.** All means end at the present. A host may inherit the rates of those that finish before it, and one that shares an uplink is allowed a tenth over its best. We also tried taking off the bytes sent since each report: it gained little, and made other estimates a quarter too short. **About one seed in thirty still fails.**

**Test.** Those four of `SharedNetwork`, with their seeds unchanged. `TheTimeLeftHoldsBehindANarrowUplinkOnEverySeed` looks for a seed that is left, and is expected to fail.
