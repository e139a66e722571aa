# A sparse VM's arrival stretched other VMs' pauses

**How it showed.** Small VMs were paused for 1.5 s while a large, nearly empty one arrived at their destination.

**Cause.** Before a page landed, the 8 MiB around it were allocated, on the thread that passes grants on. One chunk of scattered
pages could cost a gigabyte.

**Fix.** A landing allocates only its own pages, and never waits for another thread. Whole units are allocated only by the VM's
process, ahead of the transfer.

**Tests.** The script; `SharedMemory.LandingScatteredPagesInALargeVmAllocatesLittleMoreThanThosePages`.

**Cost.** A transfer that outruns the process lands in small pages, which is slower. That has not been measured.
