# The time left was over a fifth off

**How it showed.** `SharedNetwork.TheBusiestHostsLinkIsTheBottleneckWhereTheUplinkIsWide` failed after an unrelated change: 3.51 s
was forecast with 2.90 s left. On eight seeds, the test beside tenants then failed on five, by up to 36%, with the forecast as it
had always been. It had been passing by the luck of its seed.

**Cause.** Hosts count their bytes twice a second, and the forecast stood still in between. Beside tenants, the past rate does
not give the rate to come.

**Fix.** Half of the time since the last report is taken off. To take all of it off made a slow host's forecast too low, and
mixing the measured rate with the expected one did not help. While other traffic competes, no time is given.

**Tests.** That test, unchanged, and `WhatIsSaidBesideTenantsHoldsOnOtherSeedsToo`, on eight seeds.
`ADrainBesideTenantsFinishesAndTheyKeepAQuarter` no longer demands a figure, and holds any that is given to the same fifth.
That test was wrong in another way. It compared the bottleneck's rate in the last few seconds with the mean of the whole drain,
from which the true rate swings by 40%. It now compares it with what tenants left of the uplink in those seconds, to the same quarter.

**Cost.** Beside tenants, the time left is "not known".
