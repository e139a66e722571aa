# Tenants were left too little of a link, or held a drain back for a minute

**How it showed.** On 5 of about 350 random networks, tenants kept 0.26 to 0.446 of their rate, where 0.45 is promised. And tenants who cut their demand by over half kept their host to half of their old rate for a minute.

**Cause.** A host sped up as soon as its tenants had half again, though a Cubic flow takes seconds to recover, and it took a flow that had been crowded to almost nothing for ended. It also could not tell tenants who want less from tenants who are crowded.

**Fix.** The host keeps its limit until the tenants have made up their loss, and gives faint traffic 3 s to come back while there is congestion. Only a queue or a loss can crowd TCP, so after 3 s with neither it forgets their old rate. Where other traffic keeps a queue, the wait of a minute remains. On the three worst networks, drains took 1.2 to 1.5 times their floor with this, and 0.7 to 1.2 before.

**Test.** The cases on tenants in `tests/transport/contention_test.cc`. `TenantsThatCutTheirDemandByOverHalf…` judges the mean from 8 s on, and passes.
The case that judges every review from 6 s on is expected to fail: the host needs 6.75 s.
