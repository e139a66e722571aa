# A group that had come together stayed so, unseen

**How it showed.** After a host changed its rack or a copy was adopted, two VMs of a group could share a rack or a host for good. A VM that was adopted with no record lost its policy. Both were noted when policies were designed.

**Cause.** Groups were checked only when a VM was placed, and only the record had the policy.

**Fix.** The VM's view names the other VM, and the planner queues a migration for one of them (`group_repair.h`). An agent remembers the last policy that it saw and lists it with the copy, and an adoption takes it from there.

The policy now also [outlasts the agent](adopted-vm-loses-its-policy.md).

**Test.** `GroupRepairTest`, and `tests/incidents/test_an_adopted_vms_policy.py`.
