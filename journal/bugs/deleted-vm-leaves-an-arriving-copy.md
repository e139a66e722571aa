# A deleted VM's name was freed while an arriving process was left

**How it showed.** A destination's agent was frozen, the VM moved elsewhere, and it was deleted. Its name was free while that
host still had the process of the failed attempt. That process had never run, and ended as the agent woke. The audit (seed
742009) found it.

**Cause.** [An earlier fix](deleted-vm-blocks-a-drain.md) let a deletion go ahead without hosts whose copy never ran. P50 says
that a VM is `DELETING` until no copy is left.

**Fix.** Every host that may hold something of the VM is treated alike. The record keeps the name until each is clean or fenced,
and still gives up its slot once the owner has ended the VM.

**Test.** The script of this name, and
`DeletionBesideAnAbsentHost.KeepsTheNameForOneThatWasOnlyTriedAsADestinationButNoSlotOnItsLastHost`. That takes the place of a
test that demanded the old behaviour.

**Cost.** A deletion waits for a failed attempt's destination that is away, or for its fence, as it did in 0e7fac4.
