# A drain's time left, and its bottleneck

This is in two parts: the first design, and then [what was changed](#saying-only-what-is-known) because it gave wrong answers.

The time left used to be the longest that any host needed at its own last rate. Hosts that share an uplink are given
shares, and speed up as their neighbours finish, so that rate misleads. Nothing measured the error either. The runner now
reports it as `time_left_error` ([workloads/README.md](../workloads/README.md#the-records)). The target is 20%.

**What was built.** Each host reports a running count of delivered bytes. Every controller keeps a mean of 3 s and one of
15 s for each host, and nothing else, so a forecast is one more pass over the drain's hosts, beside the count that was
already cached. The time is the longest of the whole drain's, each rack's and each host's
(`src/control/status/drain_forecast.h`). The drain's own migrations so far show how many bytes are sent for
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

**What was still wrong**

- A host that steadily loses to its neighbours looks just like one with a slower link. That is the 110%: the busiest
  host had 120 Mbit/s of its 300 for the first third of the drain.
- Bytes that are bound for a slow destination are not counted apart, so `mixed-destinations` takes longer than foretold.
- With nothing declared, the name is a guess. `deep-queues` is held back by uplinks of one size on both sides, and is
  blamed on either. A queue of other traffic that never varies looks like distance, and is not named. One that
  was there before the first ping took six probes, a second apart, to be recognized in the simulator. So a starved
  migration calls other traffic probable as soon as the idle round trip varies by more than the slack, which took four.

## Saying only what is known

**The problem.** That design always answered. On d65fec1, with real processes:

- `drain-500` on five cores named other traffic in about half of its answers, and has none. The only evidence was an idle
  round trip that varies, which a host that is late to run produces too.
- Its time left was 283% off, because a host that was slow for a while was taken to have a slow link.
- Four VMs with a 40 s load had "about 2 s" left throughout, and "device loads, which take up to 5.6 s" after 5.6 s.
  Only VMs that had moved counted as progress, so the drain stood at 0%.

**Time left.** The inputs of ten drains (seed 9102) were recorded, and rules were tried on that record. Each cell has the
share of the drain for which a time was given, and the worst error of those times.

| Rule | `drain` | `deep-queues` | `drain-500` | `few-spares` | `fan-in` |
| --- | --- | --- | --- | --- | --- |
| Always answer | 100%, 84% | 100%, 255% | 79%, 25,000% | 99%, 309% | 100%, 74% |
| Only after 3 s | 89%, 16% | 90%, 13% | 73%, 452% | 90%, 65% | 89%, 43% |
| And if the slowest host's mean of 3 s agrees within a quarter | 87%, 9% | 72%, 13% | 13%, 310% | 6%, 65% | never |
| And its mean of 15 s (chosen) | 83%, 7% | 64%, 13% | never | 2%, 65% | never |
| The same within a third | 87%, 9% | 75%, 13% | 10%, 267% | | never |

The last row showed that the test alone was close to passing a starved host. So the guess behind it was deleted: no host
is taken to have a slower link than the fastest, unless that is declared. A host that is far behind now gives no estimate
until the others have finished. Nor is there one while a device load may outlast the copying.

Otherwise there is a lower bound. The whole drain's mean rate would give a closer one, but it was three times too high
while `drain-500` was getting under way. The sum of the hosts' best rates was 12% too high beside tenants in the
simulator, so a quarter is added to it. The bound is therefore safe and often far too low.

These runs used new seeds, 9201 and 9202, on 32 cores with a load of 50 to 110 from other work. Errors are in the runner's
measure, over the whole drain. The first fifth used to be excused, so the worst error after it is in brackets.

| Workload | Before: given | Median error | Worst | After: given | Median error | Worst | Only a lower bound | Its median share of the truth |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `drain` | 98%; 97% | 3%; 3% | 495% (10%); 190% (12%) | 86%; 82% | 3%; 3% | 17%; 16% | never | |
| `deep-queues` | 98%; 98% | 9%; 10% | 1,273% (18%); 1,121% (13%) | 70%; 67% | 2%; 1% | 11%; 7% | 18%; 20% | 0.52; 0.43 |
| `few-spares` | 93%; 97% | 54%; 63% | 83% (83%); 78% (78%) | never | | | 68%; 67% | 0.24; 0.19 |
| `slow-devices`, 5 to 7 s | 80%; 71% | 39%; 43% | 609% (83%); 73,816% (64%) | one answer; never | | 60% | never; 8% | 0.32 |
| `drain-500`, five cores | 79%; 65% | 39%; 21% | 2,410% (304%); 36,324% (198%) | never | | | 70%; 73% | 0.35; 0.36 |

No lower bound that was shown was too high. On seed 9102, `deep-queues` had an estimate for only 24% of its time. In the
last 9 s of `few-spares` on that seed, attempts were lost that no rate could foresee, and estimates of 3 s and less were
up to 57% off. `few-spares` broke its limit on the guests' lost time in that run, and on seed 9202 both before and after.

**The bottleneck.** Counters of the host's interface would prove other traffic on its own link, but not on an uplink. So
Baton no longer infers any cause: the same rates come from a full link, other traffic and a lack of CPU. It names a cap, a
limit, a declared capacity, or device loads while the links are idle, and otherwise only the host or rack that needs
longest. The price is that `drain`, whose links really are full, says "not known" until they are declared.

**Loads.** A wrong guess: that the source's own figure for a load could be shown, once it was labelled as finished or not.
It runs from when the state is read, and so includes the wait for the link: 70 ms loads in `drain` appeared to last 17 s,
and that drain had an estimate for only 16% of its time. What operators see now starts when the destination has the whole
batch. Pacing and the gate still use the longer figure.

**Progress.** A moving VM counts with its migration's percentage; the four VMs above show 86%. That can be lost again, and
progress must not fall, so each controller keeps the highest figure that it has computed. A drain whose last attempts keep
failing therefore stands at 99%, as those migrations do. Counting only moved VMs avoids that, but is the 0% above.

**Beside tenants.** The test of a drain beside two TCP flows used one seed, and passed by luck. Over twenty seeds, the lower
bound was wrong in four, by up to 38%. It rests on the best rate so far, and that doubles once the hosts have noticed the
tenants and begin to claim their half. So no bound is given while a host meets a queue that may be other traffic's. The time left
was more than 20% off at some moment in eight of the twenty, and 35% at worst. We left that: the rate really does swing so far, and
on a busy machine hosts report such a queue nearly always, so withholding the estimate too would withhold it everywhere.

**Open.** In two of seven runs of `drain-500` on five cores at cb635ae, the lower bound was at some moment too high, by 64% and 70%.
We have not traced it. It rests on the best rate so far, which says little while starting 500 attempts takes up the processors.

## Caps, measured

`tests/workloads/test_network.py` counts IP bytes at the hosts' queues, with three uneven sources, three controllers and a
round trip of 2 ms. At first a drain sent 1.78 times its cap, and a rack 1.06 times its own, over the 7 s in which a
controller was killed and restarted: a host that arrived at another controller had no part of the drain's cap, and the
first to arrive was given the rack's whole cap. With that fixed, all three kinds of cap were met to between 1.00 and 1.02
times, before and after a change and through each controller's death.
