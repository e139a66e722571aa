# QEMU sets up its taps in the pause

It was listed as a way to overrun a budget, since each ioctl on a tap waits for the kernel's one lock on network devices. No test had shown that.

**It does not overrun.** The destination's QEMU makes those calls as it loads, before the source gives the guest up. With every ioctl on a tap hanging in the main threads of
both hosts' QEMU and `baton-qemu`, the source's watchdog undid the pause and the guest ran on. From the grant on, none was made. So the lock can cost an attempt. Nothing was changed.

**Test.** `tests/qemu/test_slow_taps.py`. It delays the calls with `strace`, and does not hold the lock itself.
