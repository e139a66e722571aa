# A guest was throttled while another VM kept the link

**How it showed.** A VM that needs a short throttle spent its allowance during its neighbour's pause, and failed as `stalled`. A
tester of the fixes to pauses and revocations found it.

**Cause.** The throttle went on while the scheduler let nothing be sent.

**Fix.** An attempt that is kept quiet stands by with no throttle, as one that waits to be armed does.

**Test.** The script of this name. As found, it had a pause of 10 s, which [no longer asks for
quiet](long-pause-stops-other-migrations.md). It now has one of 1.4 s, which does, and showed the bug until this fix.
It also fails if the guest loses over 450 ms, since a second tester found that the VM sometimes moved all the same.
