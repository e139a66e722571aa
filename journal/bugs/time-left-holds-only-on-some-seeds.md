# A drain's time left was withheld, or over a fifth off, on a third of all seeds

**How it showed.** An unrelated change made `SharedNetwork.AnUplinkThatIsDeclaredIsNamedWithoutDoubt` fail. We then ran the tests of the forecast on 60 seeds each.

| Failures in 60 | 0ce8a3db | Now |
| --- | --- | --- |
| A limit of one migration at a time | 23 | 0 |
| A narrow uplink | 11 | 2 |
| The same, declared | 16 | 3 |
| The busiest host's link | 1 | 1 |

**Cause.** A busy host's mean rate ended at its last report, and a resting host's at the present, so their sum swung by a fifth when hosts took turns. And behind a shared uplink the best rate that a host has had was taken for its link's, though it is only a share.

**Fix.** All means end at the present. A host may inherit the rates of those that finish before it, and one that shares an uplink is allowed a tenth over its best. We also tried taking off the bytes sent since each report: it gained little, and made other estimates a quarter too short. About one seed in thirty still failed.

**A second attempt.** Of seeds 2 to 150, four missed, in two ways. One sample dipped to 0.78, because a VM that had just moved counted with its size and without its bytes, which come a moment later. That is fixed: the least ratio is now 0.96.
The others reach 1.32 late in the drain, when two hosts share the uplink at 0.56 and 0.44 and the faster is taken to be at its link's rate. That looks just like a host at its link's rate beside one that shares a destination.

| A host shares if another is this much faster | Its best rate is raised by | Seeds of 299 that miss | A host at its link's rate |
| --- | --- | --- | --- |
| 2, as now | 1.1 | About one in fifty | Right |
| 1.25 | 1.25 | None | A fifth too short, or withheld in 19% of views |
| 1.25 | The geometric mean of the times at 1.1 and 1.5 | None | Withheld in 16% |

Both only move the error to the other case, so neither was kept.

To remember whether a host's rate rose when another finished was worked through on paper, and not built. Three hosts behind an uplink of one link, and behind one of two links, both go from thirds to halves of a
constant total. The last host then gets all of it in one case and half in the other. What is left to try is the sources' own word on what limits them, which they already report.

**A third attempt, which was kept.** A host now also counts as sharing if another is a quarter faster and it reports that the network holds it back, not its destinations or a cap.
The table counts the seeds on which some estimate in the middle three fifths of the drain was over a fifth off.

| Rule | An uplink of one link | Of one and a half | A wide uplink |
| --- | --- | --- | --- |
| As before | 4 of 700, up to 1.23 | 14 of 100, up to 1.24 or more | 0 of 150 |
| The source's word, and the best rate raised by 1.25 | 0 of 150 | Not run | 45 of 50, down to 0.74 or less |
| The source's word, and the best rate raised by 1.1 (chosen) | 0 of 700 | 0 of 100 | 0 of 150 |

The rule was chosen on the first 300 seeds of the first column and the first 50 of the last. The rest were run afterwards, and the middle column had never been tried. The chosen rule withheld the estimate no more often.

Our guess was that the source's word would tell the two cases apart. The second row shows that it does not: with a wide uplink, slower hosts blame the network too. What helps is that a tenth is small enough to be wrong about
in either case. We did not try the quarter without the source's word, and ran none of this on real processes. In principle a host can still have a link far faster than any share that it has had.

**Test.** Those four of `SharedNetwork`, with their seeds unchanged. `SharedUplink.TheTimeLeftHoldsBehindANarrowUplinkOnEverySeed` was expected to fail, and now passes on the same seeds.
`SharedNetwork.TheTimeLeftHoldsBehindAnUplinkOfOneAndAHalfLinks` is new.
