# Send each byte as late as it can be

## The problem

The first run of `drain-2000.toml` that counted took 1.177 times the floor. The busiest rack's uplink was full nearly
throughout, so the rest was bytes: 4.6% are TCP/IP headers, which the floor leaves out and we cannot, and we sent 1.07
times the state. We guessed dirty memory. Arithmetic on the workload said otherwise: each VM's devices regrow 0.3 MiB
every 15 s, and a VM waited 32 s for its turn with its initial state already sent. That is 5 of the 7%.

## Options

The first design said initial state first, since loading overlaps everything else. That is right for a device that takes
7 s, and waste for one that takes 50 ms and will have replaced the state by the time that it matters. The service does
not know which is which until it has sent one.

1. *Everything first* (the baseline).
2. *Hold it all back until the VM's turn is near.* Not built: one slow device on the last VM would add its whole load
   time to the drain.
3. *Learn load times from other VMs.* Not built: nothing says that two VMs' devices are alike.
4. *Scouts.* Devices that cannot regrow go at once, since nothing is lost. Of each group that can, one goes at once.
   The others follow when the VM's turn is four of that one's load times away, plus half a second. A scout that is
   still loading brings its group forward quickly.

We chose scouts, and also cut the destinations served at once from three to two, so that each VM is in flight for less
time. Single runs, on a shared machine; [results](../docs/results.md) has the comparison with the baseline in turn.

| | `drain`, seed 1 | sent | `drain-2000`, seed 2 | sent |
| --- | --- | --- | --- | --- |
| Everything first, three destinations | 1.176 | 1.06 | 1.177 | 1.07 |
| Scouts | 1.109 | 1.046 | | |
| Scouts, weights squared | 1.113 | 1.047 | | |
| Scouts, two destinations | | | 1.114 | 1.038 |
| Scouts, two destinations, weights squared | 1.104 | 1.038 | | |
| The same, with larger chunks | 1.106 | 1.039 | | |

The first `drain` figure was taken without CPU priority, so some of its gap is the machine. We expected squared
weights to favour the busiest host and larger chunks to save headers; neither showed, and neither was kept.

## Memory

Pages that were never written are not sent. Dirty tracking starts when the attempt does, so a VM that waits for its
turn is profiled for free: a page that has been written since is passed over, and goes in the second round. Later
rounds are sent only when the devices' answers are near, and stop when the rest is under half a round trip.

## Long turns

Where a VM is on its way for seconds, what changes during its own turn is most of the waste. Two changes, single runs of
seed 804 (drain over floor, and sent over state):

| | `fan-in` | `slow-links` | `drain` |
| --- | --- | --- | --- |
| Two destinations at a time | 1.19, 1.112 | 1.19, 1.088 | 1.097, 1.037 |
| Always one | 1.16, 1.081 | 1.16, 1.074 | **1.153**, 1.030 |
| One only where a turn is long | 1.16, 1.075 | 1.18, 1.079 | 1.096, 1.033 |
| And devices after most of the memory | 1.13, 1.044 | 1.11, 1.040 | 1.102, 1.032 |

One destination at a time halves each VM's turn, but the busiest host's link then idles whenever that destination is busy
with another source. So the hosts with the most left keep two, unless their turns are very long.

We had sent devices first because memory "gets dirty again sooner". But most of memory never changes, and the part that
does is put off anyway, whereas a device regrows and rewrites all over. Holding devices back by a flag that could come on
again was a mistake: state that had been read and not sent looked like a slow load, and the controller opened twice as
many attempts.

## What is left

About 2.9% is still sent twice: regrowth while an answer is in flight, which no order avoids, and what the guest
dirties during its own second on the link. With headers, that puts the best for this design near 1.08.
