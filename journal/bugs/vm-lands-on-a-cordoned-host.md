# VMs landed on a cordoned host with ten minutes to spare

**How it showed.** A host was cordoned for failing memory, and two VMs that were on their way landed there seconds
later.

**Cause.** A migration that named its destination was never withdrawn. Nor was an armed attempt, which no controller may
close, and one is armed while it waits for a device to load.

**Fix.** The [same rule](cordon-makes-a-vm-miss-its-deadline.md) holds for all three kinds. The planner marks an armed
attempt as unwanted, and its source ends it unless the VM is paused already.

**Tests.** `vm-lands-on-a-cordoned-host.py`, and the directed test of that rule.
`CordonTest.AHostIsNotSafeWhileAnAttemptCanStillLandOnIt` now arms its attempt, which would otherwise be withdrawn.

**Cost.** A migration that named the host fails with `no_capacity`. A source of an older version ignores the mark.
