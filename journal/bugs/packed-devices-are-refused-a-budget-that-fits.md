# A VM was refused a tiny budget that it could keep

**How it showed.** A VM whose 256 devices share its process pauses for about 10 ms. It was refused a budget of 20 ms, and told
that its devices take 23 ms. A tester of the fixes to pauses and revocations found it.

**Cause.** [The time to reach devices](many-devices-overrun-a-tiny-budget.md) is counted for each, and not measured. The service
may not know how a VM is simulated.

**Fix.** The VM's process says how long to allow when precopy begins: 30 µs for a device in a process of its own, as before, and 10 µs
for one that it calls. Its watchdog keeps no extra time for the latter, whose undone pauses ended within a millisecond of it.
That VM now moves with a budget of 20 ms, in pauses of 9 to 12 ms. On a busy machine some are undone first, and all eight can be.

**Not changed.** With 256 processes and 30 ms, nearly every pause is undone. Without the extra time in the watchdog, the VM
still moved in only one try of six, and undone pauses came closer to the budget, or passed it. So the time is kept.

**Test.** The script of this name. `many-devices-overrun-a-tiny-budget` holds the other side.

**Cost.** Such a refusal now comes after the destination has made room for the VM, and not before.
