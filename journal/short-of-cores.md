# When a drain runs out of cores

## The problem

`drain-2000.toml` took 1.13 times its floor on one 32-core machine, and 1.6 to 1.9 on another, with pauses over the
budget. The second was only a quarter slower a core. So there was a cliff, and we had been standing on its edge.

Confining the run to 20 cores of the first machine brought it on every time. All figures here are single runs of seed
801 on those 20 cores, with other work on the remaining 12. [baseline.md](baseline.md) has the runs on a quiet machine.

| Step | Over floor | Pause p99, ms | Longest | Sent | CPU s/GiB |
| --- | --- | --- | --- | --- | --- |
| Before (5279dd0), two runs | 1.76, 1.80 | 255, 241 | 314, 422 | 1.24, 1.29 | 39, 36 |
| 1. Fewer events | 1.37 | 181 | 308 | 1.11 | 29 |
| 2. No false spare paths | 1.135 | 61 | 140 | 1.043 | 22 |
| 3. [Real-time priority in a pause](short-turns.md#real-time-priority-after-all) | 1.143 | 28 | 43 | 1.042 | 21 |
| 4. Few links a source; one VM at a time | 1.127 | 34 | 106 | 1.052 | 18 |
| 5. No VM starts early for sharing a link | 1.097 | 30 | 114 | 1.029 | 17 |
| 6. [Half the queue](sharing-a-link.md#half-the-queue) | 1.097 | 22 | 37 | 1.029 | 19 |

The final code, on seed 807 and only 14 cores, took 1.114 times the floor with a p99 of 22 ms.

## What each step was

1. **The profile was flat**: agents took 15 of the 20 cores, and no function more than 3%. That means a cost for each
   event, on cold caches. So a window is refilled in one burst, one `Received` covers what arrived together, the state
   machines run once for a batch of frames, all of a host's attempts tick together, and a destination wakes its VM for
   half of the device windows rather than for each chunk. We expected this to be the whole cure. It was a third.
2. **Counting found the rest.** `strace` of one agent showed 4.6 KB a packet, and `ss` a dozen connections sending at
   once, where the design says two. A source serves one more destination when a ping there meets less delay than its
   chunks do. A chunk's delay included the wait for a core, and one ping was enough. So a busy machine made sources
   widen, which made chunks smaller, which made the machine busier. Now the comparison uses the kernel's round trip,
   three pings must agree, and a path that only trickles is given up again.
3. The drain was no quicker, but pauses stopped depending on the load.
4. **The first four seconds** then held most of what was left: the busiest uplink carried two thirds of what it could,
   while 2,163 links made two TLS handshakes each. Placement now goes back to a source's last six destinations while
   many VMs are left to even things out. We did that for paced drains too at first, and `fan-out` went from 1.19 to
   1.39, since it needs all sixteen of its destinations at once. It is now only for `at_once`.
5. Step 4 sent *more*. A link serves two attempts so as not to idle, and the second on a link was now six places down
   the queue. It sent its initial state seconds early, and then again.

A handshake could also be made four times cheaper with another key exchange than the one that this system's OpenSSL
configuration prefers. We left that choice to the operator.

## Wrong guesses

- We had blamed the delay ceilings for shrinking chunks, and meant to raise the smallest chunk. The chunks were small
  because the window was split twelve ways.
- We looked for something that happens 20 s in, since every overrun began then. We found nothing. In our starved runs
  that is just when the first VMs were ready to pause.
- The extra bytes were put down to controllers withdrawing attempts. Of 372 failed attempts in one run, about 130 were
  pauses that overran, and most of the rest withdrawals ([a-slow-control-plane.md](a-slow-control-plane.md)). Both were effects.

## What is left

At full rate the agents still take 10 cores: 45% in the kernel (four shaped hops a packet, page faults, wake-ups), 15%
in TLS, the rest spread thin. The uplink is full from the third second to the last. Of the 9 or 10 points over the
floor, 4.6 are TCP/IP headers, 2.9 are state that changed after it was sent, and about 1.5 are the start.
