# Open: a VM is refused a tiny budget that it could keep

**How it showed.** A VM whose 256 devices share its process pauses for about 10 ms. It was refused a budget of 20 ms, and told
that its devices take 23 ms. A tester of the fixes to pauses and revocations found it.

**Cause.** [The time to reach devices](many-devices-overrun-a-tiny-budget.md) is counted for each, and not measured. The service
may not know how a VM is simulated.

**Fix.** None for the refusal: the VM's process would have to measure that time and report it. The reason now says that the time
is set aside.

**Test.** The script of this name, which is expected to fail.
