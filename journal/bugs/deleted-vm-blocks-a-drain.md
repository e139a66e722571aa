# A deleted VM kept its slot while an unrelated host was away

**How it showed.** A VM's first attempt had gone to a host that was then switched off. Once deleted, the VM kept its
slot on a third host, and a drain onto that slot waited for ever. Simulator seed 87200180 first showed it.

**Cause.** The record stayed, with its owner, until every host that it had ever named was clean.

**Fix.** A deletion no longer waits for the destination of a failed attempt, whose copy never ran. For a former source
it keeps only the name: once the owner has ended the VM, the record has no owner.

**Tests.** `deleted-vm-blocks-a-drain.py`; the six `DeletionBesideAnAbsentHost` tests.

**Cost.** A `DELETING` VM may have no `host`. A leftover in the record says whether that host ever ran the VM.
