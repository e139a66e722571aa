# A VM was paused though its devices could not stop before the deadline

**How it showed.** A review of the fixes to turns suspected it. With a device that takes 10 s to stop and a deadline of 3 s, the VM stood
still for 10 s, to no purpose, and the failure was reported 7 s late.

**Cause.** The deadline undoes a pause, but a device must finish stopping before it can run again.

**Fix.** A source does not pause once less of the deadline is left than the devices declare that they take to stop. It waits for the deadline, since an
operator may still extend that, and then says why. It does not go by the predicted pause, which can be too long; the rest of a pause can be cut short.

**Tests.** The script of this name, and `SlowDevices.AVmIsPausedOnlyIfTheyCanStopBeforeTheDeadline`.
