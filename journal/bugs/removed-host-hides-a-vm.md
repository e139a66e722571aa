# A host that the backup had as removed hid a running VM

**How it showed.** The host had joined again since the backup, and a VM had moved there. After the restore its run directory was
gone, and its agent was refused because of the VM's processes. `baton vm recover` ran the VM twice all the same. A review of
[the earlier fix](unknown-host-hides-a-vm.md) found it.

**Cause.** Nothing waits for a removed host. A refused agent held up recoveries only if it had found VMs in its own run
directory.

**Fix.** Any refused agent of a host that the backup has as removed holds up recoveries and new names.

**Test.** The script of this name.

**Cost.** They wait until that agent is let in, or stopped.

**What is left.** Controllers remember a refusal only while the agent goes on calling. After that it is a host that stays away,
as in [the limits](../../docs/limits.md). To wait for every removed host would have each retired machine hold up every restore.
`rejoined-host-falls-silent-and-hides-a-vm` shows it, and is expected to fail.
