# A shutdown that the guest had ignored was never forgotten

**How it showed.** A drain gave up on a guest's shutdown. When the guest switched itself off, even months later, it was started again.

**Cause.** The order stays in the record on purpose, since a guest that is slow to shut down must not be left off. QEMU reports both kinds of power-off alike, and a guest does not say whether it has heard the button.

**Fix.** Only time tells them apart. The order counts for 30 minutes after its migration has ended, which is when systemd cuts a shutdown short. The controller decides as it hears of the power-off, so there is no timer and no new field.
A timer in the planner was the first idea, but a new planner does not look at VMs that are at rest.

**What is left.** Within those minutes the two still look alike. Two other gaps [have since been closed](guest-that-obeyed-late-stays-off.md).

**Tests.** `LastResortTest.AGuestThatIgnoredItsShutdownStaysOff…` and the one after it.
