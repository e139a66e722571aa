# A host with small tenants crowded those of its whole rack

**How it showed.** `test_a_drain_with_delay_and_tenants…` failed about one run in fifty: tenants kept 0.37 to 0.44, where 0.45 is required. It was found by repeating
the test. Each host's rates showed that Cubic had left the host with the most VMs the smallest flow, 65 to 85 Mbit/s of 383.

**Cause.** A drain's first second cuts every flow to a quarter or less. Then two rules let that host take the room which the others left their own tenants.

- It slowed down only while its own tenants had under half. A small flow has that again at once, and the host stayed at over twice their rate.
- A flow that all but vanished was given time to come back only if it had had half as much as the migrations. A smaller one counted as ended.

**Fix.** A host that has crowded its tenants goes on down to its aim, but gives up at most half of its rate, for about half a minute. And a flow that had a tenth as
much as the migrations is given time to come back.

| On a busy machine, one version after another | Runs | Under 0.45 | Least | Mean |
| --- | --- | --- | --- | --- |
| Before | 156 | 3 | 0.42 | 0.59 |
| The first rule alone | 35 | 2 | 0.40 | 0.60 |
| Both | 200 | 0 | 0.47 | 0.61 |

**Cost.** That drain now takes 1.38 times its floor. Going by the tenants' share, it took about 1.30. A small flow that really ends during congestion slows its host for 3 s.

**Left.** A host still sees only its own tenants ([limits](../../docs/limits.md)). With its flow held to 15 Mbit/s, all tenants together kept 0.27 to 0.43 in 5 runs of 12.
Before, they kept 0.37 to 0.45 in 3 of 4.

**Test.** `ContentionTest.AHostWhoseSmallTenantsSoonRecover…` and `SmallTenantsThatAreCrowdedToAlmostNothing…`. Each fails without its rule.
