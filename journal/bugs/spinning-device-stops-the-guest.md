# A device that spun stopped its guest for 30 s

**How it showed.** The fix for [a hung device](hung-device-stops-the-guest.md) left it as a known issue. With a device in an endless
loop, a guest lost 4.4 s in 5.

**Cause.** A guest waits for a device that is at work, since it may only lack a processor. One that spins is always at work.

**Fix.** The processor time that the device uses tells them apart. Once one reply has used 150 ms of it, and what the guest's writes
would need at 100 MB/s, the guest goes on without the device, in precopy and at the end of a pause. It also does if two looks in a
row find the device in an uninterruptible sleep. [When either is called hung](../hung-devices.md#spinning-or-blocked-in-the-kernel) is a separate rule.

**Tests.** The script of this name, and two of `HangDetector`. The end of a pause and the sleep have no test on real processes.

**Cost.** A guest may run ahead of a sound device that takes that long over a very large regrowth. The device catches up.
