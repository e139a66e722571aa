# A drain's first placements could all be refused

**How it showed.** Five tests of redirection found 11 and 9 VMs on two equal hosts, and not 10 each. The project's own tests
found it.

**Cause.** The planner heard of the drain from its own write, before the watch had brought its cordon. Every placement is
refused until then. The second tries were placed while the first still held their slots.

**Fix.** A drain starts nothing until the mirror has caught up with it.

**Test.** `RedirectionTest.*`, unchanged.
