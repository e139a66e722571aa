# The time left was too high by the age of the last report

**How it showed.** `SharedNetwork.TheBusiestHostsLinkIsTheBottleneckWhereTheUplinkIsWide` failed after an unrelated
change: 3.51 s was forecast with 2.90 s left.

**Cause.** Hosts count their bytes twice a second, and the forecast stood still in between.

**Fix.** The time since the slowest host's last report is taken off.

**Tests.** That test, unchanged.
