# The tail of a drain

## The problem

`slow-devices` took 2.26 and 1.96 times its floor on a quiet machine, where plain TCP takes 1.05 and the target is 1.5. Each VM's devices load at a seventh of the
link's rate. VMs went in order, so the last one's devices [loaded alone](drain-scheduling.md#floors-that-no-drain-can-reach) while the link stood idle.

## Which state goes first

To send all devices' state before any memory would keep every VM open until the end, and all of it would get dirty again. So a VM's devices go ahead only once their load, and half
as much again, is longer than the link needs to reach the end of that VM. Fast devices never meet that condition. A device's rate is known only once it has been sent something, so until then it is taken
to be the slowest of its host's. The same load now counts in how early the planner opens attempts.

**By itself that made the drain slower.** A trace in the simulator showed one VM at 1 MB/s on a link of 235, until it was redirected from a destination that was as fast as the other.

## A path that stayed slow

A path's window is limited to 1.25 times its share of the most that its destination has ever received. This one had begun with a trickle. Its host's other path, also with a quarter more than it
could carry, kept the round trip a quarter longer than planned. The two quarters cancelled, and the slow path never grew. To the controller that looks like a full destination, so it is one cause of
[redirections between equal hosts](drain-scheduling.md#redirections-between-equal-hosts). It may be why `busy-links` once lost two attempts, but that run's logs are gone.

- *No share of the destination at all* would let its queue grow without bound where it is the bottleneck. Not tried.
- *Twice the share wherever a path's queue is no longer than its host's shortest* mistakes equally full destinations for a common queue. Not tried.
- *A second quarter for a slow path, while its queue is no longer than that of a faster one.* The table below has this. On two seeds of six the path still stuck at a tenth of the link.
- *The whole of that common queue, and 2 ms* (kept; twelve seeds of twelve). A destination that really is thin then shows its own queue, and the extra is withdrawn.
  The share is also never less than the path's own rate while busy, since the destination's count includes idle time.

## Pauses in a row

With all six VMs ready together, their pauses went one by one. Each takes just over half of its budget, nearly all in its devices, and so asked for quiet, which also stops its own host's link.
Quiet guards the grant against other sources' first windows. Where 2 MiB cross in a quarter of the spare time, a pause now asks for it only with under a third of its budget to spare, and not half.

## What each gains

Seconds to drain six VMs in the simulator, in the two `SlowDevices` tests that do so. The link needs about 3.

| | Devices that load slowly | Devices that take 170 ms to stop |
| --- | --- | --- |
| None of the three, but with attempts opened earlier | 4.06 | 4.04 |
| Without devices first | 4.30 | 3.30 |
| Without the slow path's growth | 4.28 | 3.32 |
| With quiet as before | 3.36 | 4.04 |
| **All three** | 3.36 | 3.30 |

The real `slow-devices` then took 2.26, 1.73 and 1.65 times its floor (5c7423c7), while the machine's cores were taken away for 44, 25 and 15 s. The two runs before had lost 8 s between them, on another machine and other seeds, so
this is no fair comparison, and **the target of 1.5 is missed**. One pair in turn on a busy machine, with only the first two changes, gave 2.17 and 1.78.
`busy-links` lost two attempts in one run of 5c7423c7, and none in one of 0750a131. So the slow path was not its only cause, and that is **untraced**.

Ported to 76e21036, and in turn with it on a quiet machine, the three took `slow-devices` from 2.02, 2.06 and 2.04 times its floor to 1.65, 1.89 and 1.64.

## Long paths that lose packets

`scripts/bench random-44018` has a round trip of 14 ms and a queue of 0.5 ms. It took 2.63 and 2.64 times its floor, and plain BBR 1.46. A chunk is confirmed only once every byte before it has arrived, so each loss
holds a window's worth for another round trip or two, though those bytes are in no queue. The window now has room for them, on paths of over 8 ms. That gave 1.79, and 1.71 for 2.19 on seed 44039.
Those are single runs on a busy machine, before the port.

## Attempts that were opened late

In a later run of `slow-devices` (1.77 times its floor, on a busy machine), no VM took under 3.2 s from its order to running elsewhere, and seven of the 24 had their orders only after 0.8 to 1.2 s. The simulator, given the same fleet, showed two causes.

- The planner heard how long the devices load only with a host's next regular report, half a second later. A host now reports at once when its longest load has doubled, to over a second.
- Unless a destination was about to idle, the planner then waited until the source had less to send than half a second and three quarters of a load. It now opens an attempt a whole load ahead.

| Seconds to drain, in the simulator. The real workload's floor is 2.62, and one VM alone takes 2.9 | Seed 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Before | 3.32 | 3.66 | 3.66 | 3.64 |
| Reports at once | 3.34 | 3.68 | 3.66 | 3.72 |
| **Both** | 3.34 | 3.48 | 3.66 | 3.54 |

On seed 3 one destination got seven VMs and another five. Four more seeds took 3.34 to 3.46. The last two rows also reported each doubling of the link's rate at once.
That was dropped, since it left a host's migrations 0.397 of a link beside tenants in one simulated test, where 0.4 is required.

The real workload then took 1.68, 1.42 and 1.67 times its floor on a quiet machine (691fd8a4), against 1.54 to 1.75 on other seeds before. **That shows no clear gain**, and the two slow runs were not traced.
The simulator's fleet lacks the four VMs that are refused. Each host's first attempt may be one of those, so we would look there first.
