# Predicting the pause of slow devices

**The problem.** The design said that the prediction included the destination's load time. In the code, stopping,
loading and resuming were together a constant 2 ms, and the simulated devices took no time over any of them. A real
accelerator takes tens of milliseconds for each. The watchdog left 45 ms for resuming, so a device that needs 60 would
have overrun the budget even in a pause that was undone.

**What is declared and what is measured.** A driver can state its time to stop and to resume. Its load rate depends on
the destination, so that has to be measured. There were two places to do it:

- *On the source*, from the times at which `Loading` frames arrive. That needs no new field, but the interval also holds
  the network, the destination's batching and any load of initial state. We did not build it.
- *On the destination*, where the device's busy time is known. It reports two running totals, bytes and time, so a lost
  report costs nothing. **Chosen.** A peer that sends neither is predicted as before.

The estimate is the best rate of any sample, not the mean. A busy host can only make a sample slower, and a drain does
not retry after `pause_budget`, so a low estimate would block a VM that could have moved.

**A prediction is not enough.** Whatever has been sent and not loaded is part of the pause. So a round now ends when the
devices have loaded it, and not when it has landed; and if rounds fail to shrink because of the load rate, the guest is
throttled without first asking for more of the link.

`slow-devices.toml`, whose devices need 140 ms of every pause, on 32 cores with a load average of 80 to 140. In each run
24 VMs moved with no attempt lost and no pause undone, and the 4 that cannot fit were refused without a pause.

| Seed | Pause p50, p99, ms | Longer than predicted: p50, most, ms | Shorter: most, ms | Slowest refusal, s |
| --- | --- | --- | --- | --- |
| 1 | 152, 173 | not recorded | not recorded | 0.39 |
| 2 | 153, 188 | 4, 42 | 11 | 0.37 |
| 3 | 161, 186 | 8, 37 | 3 | 1.02 |

In `drain.toml` (seed 3, the same load), whose median pause was 11 ms, pauses were at most 14 ms longer than predicted and
at most 42 ms shorter. The study's devices have no such times, and its results did not change: of 3,000 cases, 2 were
wrongly aborted and every livelock was reported in time, before and after.

**A wrong guess.** We expected that a device with no bulk state would be refused after one pause, having shown its rate in
it. It took all eight. The destination stopped sending `Loading` once `Finish` had arrived, which is just when such a
device begins to load. It now goes on for any device that is behind.

**What is left.** Such a device still costs its guest one pause, within the budget. Rates are not remembered from one
attempt to the next. A device that takes longer than it declares is covered only by the margins, and after the grant by
nothing.
