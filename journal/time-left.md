# A drain's time left, and its bottleneck

The time left used to be the longest that any host needed at its own last rate. Hosts that share an uplink are given
shares, and speed up as their neighbours finish, so that rate misleads. Nothing measured the error either. The runner now
reports it as `time_left_error` ([records.md](../docs/records.md)). The target is 20%.

**What was built.** Each host reports a running count of delivered bytes. Every controller keeps a mean of 3 s and one of
15 s for each host, and nothing else, so a forecast is one more pass over the drain's hosts, beside the count that was
already cached. The time is the longest of the whole drain's, each rack's and each host's
([drain_forecast.h](../src/control/drain_forecast.h)). The drain's own migrations so far show how many bytes are sent for
each byte of a VM's size.

Each figure is the worst error in one run of seed 1, on 32 cores that were busy with other work.

| Workload | First version, load about 80 | Last two versions, load 95 to 135 | and load 145 to 185 |
| --- | --- | --- | --- |
| `drain` | 12% | 14% | 11% |
| `deep-queues` | 24% | 16% | 17% |
| `few-at-once` | | 17% | 21% |
| `uneven-links`, two drains at once | 32% | 19% | 23% |
| `real-network` at a fifth of its rates and a quarter of its state | | 38% | 110% |
| The same with a tenant's flow on each source | | 16% | 58% |
| `fan-in` | 528% | 26% | 54% |
| `mixed-destinations` | | 59% | 42% |

So the target holds for the first two, is about met for the next two, and does not hold for the rest. In the simulator it
holds for a full link, a full uplink, a slow host, each cap, a limit on migrations and tenants' flows
(`SharedNetwork.*`).

**Wrong guesses**

- *The most that a host has sent is what its link can do.* In `fan-in`, forty sources compete for four destinations, and
  some have never had a turn. A host's link is now blamed only if its rate is steady and it is far behind its rack.
- *One mean will do.* Beside tenants in the simulator the rate swung by a seventh either way about every 9 s, and a
  mean of 4 s was 21% off. The long mean is used unless the short one has left it.
- *A host that has sent everything once is waiting for loads.* It may be sending later rounds at full speed. The forecast
  was then withheld, which is the 38% above. The two last columns differ in this fix.

**What is still wrong**

- A host that steadily loses to its neighbours looks just like one with a slower link. That is the 110%: the busiest
  host had 120 Mbit/s of its 300 for the first third of the drain.
- Bytes that are bound for a slow destination are not counted apart, so `mixed-destinations` takes longer than foretold.
- With nothing declared, the name is a guess. `deep-queues` is held back by uplinks of one size on both sides, and is
  blamed on either. A queue of other traffic that never varies looks like distance, and is not named. One that
  was there before the first ping took six probes, a second apart, to be recognized in the simulator. So a starved
  migration calls other traffic probable as soon as the idle round trip varies by more than the slack, which took four.

## Caps, measured

`tests/workloads/test_network.py` counts IP bytes at the hosts' queues, with three uneven sources, three controllers and a
round trip of 2 ms. At first a drain sent 1.78 times its cap, and a rack 1.06 times its own, over the 7 s in which a
controller was killed and restarted: a host that arrived at another controller had no part of the drain's cap, and the
first to arrive was given the rack's whole cap. With that fixed, all three kinds of cap were met to between 1.00 and 1.02
times, before and after a change and through each controller's death.
