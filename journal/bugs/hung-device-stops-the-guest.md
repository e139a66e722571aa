# A hung device stopped its guest for 1.5 s

**How it showed.** A device was stopped in precopy, and a guest that writes to it stood still until it was called hung.

**Cause.** The guest waits for a device that is behind with its writes, and made an exception only for one that had been
declared hung.

**Fix.** It goes on as soon as a look at the device, one every 100 ms, finds it not at work. The device catches up if it wakes,
and is still called hung only after 1.5 s.

**Tests.** The script.

**Cost.** None. A device that spins was [dealt with later](spinning-device-stops-the-guest.md).
