# A repeated `host fence --wait` succeeded while a VM was down

**How it showed.** The VM had been given to a host that could not start it. The repeat said that none was down. Found by an independent test of the clients.

**Cause.** It waited only for the VMs that the host still owned.

**Fix.** It also waits for those that have a `vm_lost` event since the host's latest fence. A VM that has had 120 events
in an hour gets no such event, so a repeat can still overlook that one.

**Test.** The script of this name.
