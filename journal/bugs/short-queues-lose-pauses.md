# On very short queues many pauses were undone

**How it showed.** A review of the allowance found it. Four hosts send forty easy VMs through a queue of 1 ms, and 9 to 15 pauses are
undone, up to three of one VM's. A guest that loses four has spent its allowance, and its VM is refused.

**Cause.** A pause's last packets have nothing behind them, so only TCP's timeout of 50 ms resends one that is lost. Several sources'
bursts meet in the same queue, and a resent packet can be lost again.

**Fix.** Once a pause on a path has ended with its state still on the way, later pauses on that path ask for
[quiet](grant-waits-behind-other-migrations.md), and so do a VM's pauses after an attempt that lost one. Before, some VM lost a second
pause in three runs of three. Now up to 7 VMs lose one, and none lost a second in 24 runs. Quiet for the VM's own second try alone
was not enough: one run in six still had such a VM.

**Cost.** The first pauses on a path are still lost, within their budget. After that the other VMs of both hosts wait during each
pause, for as long as the link stays up.

**Tried first.** A timeout of 20 ms on the channels, only during a pause: 4 and 7 pauses were undone. With 20 ms always: 5 and 8. So it halves
the losses and does not end them, and neither was adopted. A connection also gives up half its window for each timeout that it is idle,
which could slow pauses on longer paths, and that has not been measured.

One VM was once seen to repeat `reservation_unused` until its deadline. That did not come back, and is untraced. A stale round trip
[did the same in the simulator](easy-vms-starve-beside-a-long-queue.md), and is fixed.

**The rest** went with the old transport, under which a VM still lost a second pause now and then, and in half of the runs of `short-queues-lose-longer-pauses`. The present one asks for quiet as soon as a path loses
packets, and [repeats stalled chunks](../repeated-chunks.md). Each script ran 20 times at 0750a131, at a load of 35 to 110, and 20 times at 76add09f, at 50 to 250. No VM lost a second pause or was refused.
Nor did two runs that began eight migrations at a time, one of them on a stock kernel, lose any. We found no load at which the bug still shows.

**Tests.** Those scripts, and `SourceTest.AsksForQuietOnAPathThatHasLostAPause`.
