# A dry run asked less than the drain would

**How it showed.** It passed a real guest that owed its guest a failed sync, and VMs whose only room was on hosts with failed storage.

**Cause.** The guest's process had one list of obstacles for an attempt and a shorter one for an inspection. And the storage was tested on the first 128 destinations by name, whether or not the VMs could go there.

**Fix.** Both read one list of lasting obstacles. A dry run first places the VMs, and tests the hosts that it would count on. If one of those has trouble it tests all the others, and places the VMs again among the hosts that
answered. To test the whole fleet every time would be simpler, but costs 40,000 reads of the storage for a drain of one host.

**What that uncovered.** Any obstacle that an inspection found also forbade a restart, which is the very remedy for a SCSI cache that is off, and would have been forbidden for a failed sync too. An inspection now says whether the guest could start elsewhere.

**Tests.** `LargeFleetsStorage`, `test_flush_errors.py` and `test_a_drain_may_restart_a_guest_that_has_a_scsi_disks_cache_off`.
