# Reservations that followed each other starved another host's VM

**How it shows.** In the simulator's seed 650100896, at d07c26d, an easy VM is unfinished after 6 s with no fault. Another host of its rack
has VMs that are hard to move, and holds one reservation after another. The round trip is 29 ms.

**Cause.** A host gives way for as long as any reservation lasts, with a small share and the lowest priority. On a long path its window then
hardly grows, and each spell of quiet shrinks it. In the seed it sends 0.2 MB/s on a link of 62 MB/s, and its own more urgent attempts take that.

**Tried.** A least window for a host that gives way. That moves the seed's VM in 3 s. But it did nothing in 24 directed cases, where the VM took
up to 14 s for what takes under one by itself, so it was not kept. The rack would have to rest between reservations, which takes time from the
VMs that can move only with one. The VM is late, or fails at a short deadline and runs on. Nothing is lost.

**Fix.** It went with [the transport that leaves congestion to the kernel](../leaving-congestion-to-the-kernel.md). A host that gives way now keeps
to a pace, its part of 15% of the rack, and nothing shrinks its window.

**Test.** `Starvation.AVmOnALongPathIsNotStarvedWhileAnotherHostHoldsReservations`.
