# Hosts take turns at a bottleneck, and signal through its queue

The signalling described here has been replaced; [real-networks.md](real-networks.md) says why.

## The problem

Some migrations need most of a shared uplink for a moment: a pause with 12 MiB that can be read only once the devices
stop, or a guest that writes 20 MiB/s where an even share is 10. Each fits alone, and none fits beside the others. The
public workloads have neither, so we wrote `heavy-stops` and `busy-guests` in `workloads/shapes/`.

## Options

Single runs, seed 1, on a busy machine.

| | `heavy-stops`, 48 VMs | `busy-guests`, 20 VMs |
| --- | --- | --- |
| Probe the path now and then; boost, and rest at random (to `ad82ce4`) | all 48 refused as `pause_budget` | 2.94 times the floor, sent 2.77 times the state |
| Right of way, first try | 27 refused | 1.76, sent 1.50 |
| Right of way, with random holds and backoff (`50a373c`) | all complete: 2.41, longest pause 256 ms | 1.86, sent 1.56 |

We considered a token from the controller, one holder a rack. It would waste no time on collisions. But nobody knows
that the rack is the bottleneck: forty hosts whose own links are the limit would be put in single file for nothing,
and a shared receiver would need a second mechanism. The queue is at the real bottleneck by definition.

## How it works

Ordinary traffic keeps the queue under 9 ms and backs off above that. A host with the right of way holds it at 15 ms,
with padding if it has nothing else to send. That clears ordinary traffic away, measures the rate that the pause will
get, and tells other contenders to wait. A contender listens first, as on a radio channel. It is only a matter of
speed: the gate still checks the measured rate, and the watchdog still ends a pause that overruns.

## What we got wrong

- We assumed that a holder is always heard. If its own link is as narrow as the uplink, its queue forms at home, and
  the uplink sounds free. So failing to use the right of way now doubles the next wait, whatever was heard.
- Holds had a fixed length. Hosts that collided gave up together, each then heard silence, and each concluded that it
  had been alone and that nothing could fit. Holds are now random, a host whose rate is rising holds on, and a refusal
  needs four holds that measured about the same best rate.

## Not measuring what is sure

Every heavy pause first spent about 70 ms on padding, to learn its rate. With 3 MiB to send in each pause, that was a
tenth of the link's time. A pause now goes unmeasured if it would fit at four fifths of its ordinary rate, or at half of
what the right of way has been worth towards two other destinations. `medium-stops` went from 1.21 to 1.17, and the
same with twice the uplink from 1.16 or 1.22 to 1.13 (seed 803). If the guess is wrong the watchdog ends the attempt, and the
next one measures. All the times above have since been [halved](sharing-a-link.md#half-the-queue).

## What is left

`heavy-stops` is still 1.8 times its floor, most of it backoff and padding, and a few of its pauses overrun
and are undone. A controller that knew the topology's capacities could schedule these turns outright.
