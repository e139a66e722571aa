# A replaced image is called incompatible

**Found by** an independent test of importing from libvirt.

**How it showed.** A drain said `incompatible`, for which the runbook says to add a host, where its dry run had said `vm_blocked`. The note stayed on the guest after it was stopped.

**Cause.** Whatever a source's process refused for good was `incompatible`. In an inspection that reason also stood for "it could still restart". The view hid an attempt's trouble only while the VM ran.

**Fix.** All such refusals are `vm_blocked`, also those for a SCSI disk's cache and a failed flush. `Failure.could_restart` says the rest. A stopped VM shows no trouble of a process that it no longer has.

**Cost.** An earlier controller ignores that field, so beside a new agent it does not restart such a guest.

**Test.** `replaced-image-is-called-incompatible`.
