# A deleted VM kept its slot while an unrelated host was away

**How it showed.** A VM's first attempt had gone to a host that was then switched off. Once deleted, the VM kept its
slot on a third host, and a drain onto that slot waited for ever. Simulator seed 87200180 first showed it.

**Cause.** The record stayed, with its owner, until every host that it had ever named was clean.

**Fix.** For such a host a deletion keeps only the name: once the owner has ended the VM, the record has no owner. At first
it did not wait at all for the destination of a failed attempt, which [was a bug](deleted-vm-leaves-an-arriving-copy.md).

**Tests.** `deleted-vm-blocks-a-drain.py`; the six `DeletionBesideAnAbsentHost` tests.

**Cost.** A `DELETING` VM may have no `host`.
