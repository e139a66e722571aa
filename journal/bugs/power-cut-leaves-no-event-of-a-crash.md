# A VM whose restart had to wait had no `vm_crashed` event

**How it showed.** After a power cut, VMs waited for the voters, started again, and had no last failure. Found by an independent test.

**Cause.** Such a VM is first reported as stopped. The event was recorded only if a VM that was said to run got a new epoch.

**Fix.** The report of the stop records it. After a failed handover or an adoption that report may be of a paused process,
so there the event is recorded when the process is replaced.

**Test.** The script of this name, and `tests/control/events/events_test.cc`.
