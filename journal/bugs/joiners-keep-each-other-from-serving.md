# Open: two joiners wait for a third member that has died

**How it shows.** Two members of three restart one after the other, and the third dies before either has compared its copy. The two have
a leader and every write, but serve nobody until the third answers, and [not always then](three-joiners-keep-the-store-down.md). No data is lost. A review foresaw it, and a tester of
the store showed it by pausing the third's supervisor.

**Cause.** A copy is compared only with a member that serves.

**Not fixed.** No change was run; two were thought through. If the joiners compared with each other, both could have the same bad erasure
from the same leader, which is [the bug that the wait ended](lone-joiner-vouches-for-a-bad-copy.md). A joiner's own old copy says nothing
of the erasures since it stopped. The wait does protect a key: the third's disk [is compared](longest-log-has-a-bad-copy.md) when it returns.
If that disk is lost and the two have copies from a snapshot, they [wait for an operator](bad-copy-founds-with-no-witness.md).

**Test.** The script of this name, which is expected to fail.
