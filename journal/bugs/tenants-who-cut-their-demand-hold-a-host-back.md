# Tenants who cut their demand held a host back for seven seconds

**How it showed.** `ContentionTest.TenantsThatCutTheirDemandHoldTheHostBackOnlyForSeconds` allows six, and was expected to fail.

**Cause.** Once the host had seen no queue for three seconds, and the memory of the tenants' old rate had faded, its limit still rose by only a tenth in each review. That slow rise is for
tenants who are recovering, and these are not.

**Fix.** The limit ends at that point. Nothing changes while the tenants have under half of what they had, which is where [the earlier attempt](../where-a-full-drain-loses-time.md) cost them their share.

**Open, behind others' queue.** Where other traffic keeps a queue, the host is held back until the old rate has faded, which can take a minute. It sees its tenants fall to
under half, a queue, and no recovery when it slows down. Tenants whom other hosts crowd show just the same, and for them it must stay slow. So no rule
over these measurements serves both. The host would have to see its tenants' own losses, or its neighbours' tenants.
`ContentionTest.TenantsThatCutTheirDemandBehindOthersQueue…` is expected to fail.
