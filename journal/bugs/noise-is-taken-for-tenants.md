# An error of measurement was taken for tenants

**How it showed.** Timing `drain-2000.toml` against 0ce8a3db showed that its last migrations took 10 to 20 s longer. That drain has no tenants. In a log of each
review in `drain-500.toml`, three hosts of twenty fell from over 10 MB/s to about 0.5, for 2 to 3 s.

**Cause.** A host takes for other traffic whatever its interface sent, less what was delivered and any rise in what is in flight. Bytes that had waited in a
socket spoil that sum, by up to 1.1 MB/s in those runs. One such review became the rate that the tenants "had". Since [the fix for small tenants](a-host-with-small-tenants-crowds-the-rest.md),
traffic that vanishes behind a queue counts as crowded out, so the host slowed down toward half of that rate.

**Fix.** A rate is remembered only as far as it is proven: with all that is in flight taken off, and in two reviews in a row. The first review, which comes before
the migrations have sent much, still counts alone.

In the same drain no host was then held back in this way. Nor was any of 80 in a starved run of `drain-2000.toml`, with errors of up to 7 MB/s. On a quiet machine, in turn, that drain
took 1.30, 1.40 and 1.26 times its floor, against 1.40, 1.24 and 1.33 on 0ce8a3db. In six runs each of the drain with tenants, they kept 0.58 to 0.67, against 0.63 to 0.67 before.

**Left.** An error can still make a host offer a little room for a moment, as on 0ce8a3db. The one run that lost 68 attempts to undone pauses did not recur, and is not explained.

**Cost.** Tenants who begin or grow during a drain are remembered a quarter of a second later, and a little too low.

**Tests.** `ContentionTest.BytesThatWaitedInASocket…` and `NorIsABurstThatShowsInOnlyOneReview`. `TenantsThatBeginAfterTheMigrations…` guards the other side.
