# Open: a deleted VM's name is freed while an arriving process is left

**How it shows.** A destination's agent was frozen, the VM moved elsewhere, and it was deleted. Its name was free while that host still had
the process of the failed attempt. That process had never run, and ended as the agent woke. The audit found it (seed 742009).

**Cause.** [An earlier fix](deleted-vm-blocks-a-drain.md) lets a deletion go ahead without hosts whose copy never ran. P50 says that a VM
is `DELETING` until no copy is left.

**Not fixed.** The fix to try is to keep the name, but not the slot, until that host is clean or fenced. The deletion would then wait for it.

**Test.** The script of this name, which is expected to fail.
