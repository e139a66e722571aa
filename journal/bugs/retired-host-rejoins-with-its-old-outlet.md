# A retired host rejoined with its old outlet

**How it showed.** A host was removed, and later joined on another outlet. It had its old one back, marked as checked, though that read "off".
When it stalled it was fenced, and its VM had a process on two hosts. Found by an independent test of fencing.

**Cause.** A removal only hid the host's devices. A check was a bare flag, renewed once a day, so cables that were moved in a repair had the same effect.

**Fix.** A removal erases the devices. The check of a `trusted` device names its run, and each new run is checked at once.
After a day of silence it is sent no cut. [The rule](../what-cuts-power.md) is that evidence expires.

**Test.** The script of this name, `test_a_removed_host_loses_its_devices_and_can_be_given_none` and `Evidence.AnOutletsCheckDoesNotOutlastTheRun`.

**Cost.** A reading and a write whenever an agent starts. A host with only outlets that dies before that check waits for an operator.
