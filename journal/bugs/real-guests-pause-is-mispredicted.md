# A real guest's pause was longer than predicted

**How it showed.** A slow flush overran the budget. A guest with 16 vCPUs and 16 disks was predicted to pause for 14 ms, and took
0.8 s. Found by an independent test of real guests.

**Cause.** The prediction allowed QEMU 8 ms, whatever the guest and the storage.

**Fix.** A thread flushes the disks throughout an attempt, and the process reports that time with an estimate for QEMU's own work. The estimate is fitted to these
times, in ms, of emulated guests that ran only firmware. The machine's 32 cores had a load of about 90.

| vCPUs, disks | Loading: QEMU's main thread, on a core | Whole pause, three moves | Estimate |
| --- | --- | --- | --- |
| 1, 1 | 11 | 18 to 25 | 13 |
| 1, 16 | 61 | 88 to 102 | 80 |
| 4, 4 | 19 | 40 to 52 | 51 |
| 16, 4 | 45 | 293 to 510 | 149 |
| 16, 16 | 133 | 577 to 617 | 464 |
| 64, 1 | 91 | 602 to 785 | 255 |
| 64, 16 | 556 | 2,138 to 2,651 | 1,692 |

It remains an estimate: under Linux, the guest of 16 and 16 took 611 ms to load. For KVM it has only the main thread's part, and was not measured.
Setting up taps is not counted, since nothing says beforehand who will hold the kernel's lock.

**Test.** `tests/qemu/test_disk_faults.py`, `SourceTest.*Flush*`, `RealGuest.ManyVcpusCountInItsPause`.

**Cost.** Ten flushes a second during an attempt. On slow storage a guest that writes needs a longer budget.

**At first** every writable disk counted, and an independent test found an idle guest with eight refused. Now a disk counts only if QEMU's counters show
a write in the last 10 s, or one with no flush since. [The qcow2 tables that QEMU keeps](unflushed-qcow2-tables-overrun-a-pause.md) were counted only later.
