# Telling a livelock from a slow migration

**The problem.** At most 0.1% of migrations that can converge with twofold slack may be aborted, and 99% of livelocks
must be reported as `stalled` within half the deadline. The first detector passed `stalls.toml`. That is eight
schedules, so I generated thousands (`tests/study`), and it failed both targets.
[docs/convergence.md](../docs/convergence.md#convergence) describes what replaced it.

## The schedules and the oracle

Eleven families: devices in turn, passing storms, quiet windows, two unrelated rhythms, floods that pile up on one
device, regrowth at answers and at pauses, slow loads, writers, writers with a window, and large final state. Deadlines
run from 20 s to 20 minutes, links from 20 Mbit/s to 2.5 Gbit/s, and the throttle's ceiling is 0, 50, 80 or 99%. Some
have jitter, chance, shrinking, neighbours on the link or a legacy destination. Each runs on the production agents and
controller, with every promise checked.

The oracle runs an ideal service on the same schedule, and shares no code with ours.

- **Convergent**: the ideal finishes by half the deadline, and also by the deadline with the link, loads and round trips
  half as fast; with at most five undone pauses; throttled or not. 63% of the schedules.
- **Livelock**: everything is sent and loaded once in a quarter of the deadline, but the ideal never finishes, even with
  luck and all the allowed throttle, and work is still coming back at the end. 13%.
- The rest cannot pause (5%), or lie in between, where any outcome will do.

I changed the oracle three times, each after the service *completed* a schedule that it had called a livelock. It had
left out that shrinking helps, that a VM may go before its neighbours, and that a regrowth replaces batches not yet read.
That took 6% of the livelocks out of the class, mostly floods, and left the convergent class as it was. One or two
"livelocks" in a thousand still complete, and are counted as misses.

An independent check found that too generous. Of 90 schedules that the last two changes took out of 11,000, the service
completed only 19; it reported 67 in time, and 4 late or never. So a schedule that only luck could end now counts as a
livelock unless it does complete. The figures below are from before that, except under "An independent run".

## Detectors compared

The same 11,000 schedules, from seed 1000001. The rivals are in `dbf631f` (`BATON_RIVAL=`), and `309d237` removes them.
They get our remedies and our excuses for waiting, and all but the first get our measure of work, so only the judgement
differs. Each waits an eighth of the deadline for a new low, or for two samples in a row, a fiftieth apart, not to fall.

| Detector | Convergent, but aborted (of 6,908) | Livelocks reported in time |
| --- | --- | --- |
| Memory only | 86 (1.2%) | 17.6% |
| Lowest sample so far | 585 (8.5%) | 97.2% |
| The same, silent before half time | 13 (0.19%) | 83.1% |
| Each sample against the last | 632 (9.1%) | 77.6% |
| The same, silent before half time | 9 (0.13%) | 27.9% |
| Our first, with its own remedies and the oracle of that day (`9d073fc`) | 98 (1.4%) | 83.7% |
| Ours beside the rivals (`dbf631f`) | 8 (**0.116%**) | 99.6% |
| Ours, after two fixes to the throttle (`50286f4`) | 6 (0.087%) | 99.3% |

Memory alone cannot see devices. The other two abort storms that would have passed; told to wait, they take a wobble of
the sawtooth for progress at the moment that matters. I did not tune the rivals beyond these two settings each.

Those seeds were fresh for `dbf631f`, and it missed the target, so I looked at its failures. The last row is therefore
not a fair test. These are, with 22,000 schedules each that no version had seen:

| Seeds from | Convergent, but aborted | Livelocks reported in time | Lost over 1 s needlessly |
| --- | --- | --- | --- |
| 2000001, just before some changes to the link's scheduler | 10 of 13,857 (0.072%) | 2,785 of 2,807 (99.2%) | 87 of 10,874 (0.80%) |
| 3000001, at `50286f4` | 9 of 13,908 (0.065%) | 2,828 of 2,843 (99.5%) | 80 of 11,002 (0.73%) |

The margin is thin. By chance alone, about one run of 10,000 in five will miss a target.

**The pause's prediction**, in the last run: the real pause less the predicted one was -1.2 ms at the median, -45 at p1
and +35 at p99. The extremes were -176 and +617; some budgets are 1 s, and a wait for a device inside the pause is not
predicted. No pause exceeded its budget.

## An independent run

11,000 fresh schedules each time, by someone who wrote neither the detector nor the oracle.

| Seeds from | Programs | Convergent, but aborted | Livelocks reported in time |
| --- | --- | --- | --- |
| 77000001 | `b5ddafd` | 7 of 6,859 (**0.102%**) | 1,533 of 1,550 (**98.90%**); 99.11% by the earlier count |
| The same | `ebd9f4d` | 6 of 6,859 (0.087%) | 1,531 of 1,550 (**98.77%**) |
| 78000001 | `001c94f` | 6 of 6,946 (0.086%) | 1,503 of 1,522 (**98.75%**); 99.09% by the earlier count |

So the target for livelocks was missed, until the changes under [Room](#room). Of the second row's 19 misses, 16 were reported as `stalled`, but late. The detector was not tuned on these seeds.

After the link's scheduler had changed, we ran three more of our own on `8086fe8`, from seeds 700000, 720000 and 740000:
0.058, 0.057 and 0.029% wrongly aborted, and **98.56**, 99.18 and **98.95%** reported in time.

## Room

I printed the detector's state at half time for every miss among the 4,530 livelocks of seeds 700000 to 732999.

| Misses | Cause | What changed |
| --- | --- | --- |
| 32 | The throttle looked promising: it had been on too briefly, or a single lull had outlasted a load | Room, below |
| 9 | The service completed them: the oracle is wrong | Nothing. They count as misses, so about 99.8% is the most that can be had |
| 6 | A writer's first round after a rest always shrinks, and that put the verdict off | Only the detector's minima say whether work is falling |
| 5 | Gaps of under a millisecond, too short to get a turn in, reset the detector for ever | A gap must outlast the shortest pause, or hold a pause |
| 3 | Others | |

The same hope failed the other way too. It counted all devices' regrowths together, so it gave up on a slow device that
the throttle had calmed, because a quick and harmless one went on. *Room* (`src/migration/convergence/room.h`) is the share of time
in which the devices would be loaded but for older batches. It replaces that hope's three conditions, and also says that
a storm which leaves room needs no throttle.

These are the rules that I tried for hope. Aborts are of 45,000 convergent schedules, with those that need a throttle
drawn four times as often; misses are of the 4,530. After the first row, only the schedules at risk were run again.

| Hope, if | Aborted | Missed |
| --- | --- | --- |
| As it was | 53 | 55 |
| What is left to load fits the longest throttled lull | No change, in the 34,590 run then | 25 |
| The same, less the present lull | **85**: a pile is worked off over many lulls | 14 |
| Room of 10, 25, 33, 40 and 50% since the throttle | 24, 32, 34, 39, 46 | 178, 43, 23, 17, 13 |
| Room of 20, 25 and 33% since the first throttled regrowth | 48, 51, 59 | 15, 14, 12 |
| 40%, and no throttle for a storm with room | 47 | 17 |
| The same, and hope without a throttle too | 37 | 19 |

Two more things failed. Leaving short gaps out got six guests throttled whose gaps were short only because a pause had
begun in them. And counting room while a VM waited behind its neighbours put its throttle off until after half time: a
device that is not read shows no regrowths.

With 40%, seeds from 91000001, 92000001 and 93000001 gave 99.15, 99.46 and 99.38% in time (98.56, 99.13 and 98.56%
before), and 7 wrong aborts (8). That was not clearly over 99%, so I looked at those misses too. Six had reached a new low
late, mostly under a throttle that was then found useless, and such a low no longer puts the verdict off. Five had room
of 41 to 46%, and the bar went to 45%.

Then seeds that no version had seen, before (`175dea2`) and after (`497acc3`):

| Seeds from | Schedules | Livelocks reported in time | Convergent, but aborted | Lost over 1 s needlessly |
| --- | --- | --- | --- | --- |
| 94000001 | 11,000 | 98.78, then 99.39% | **0.114**, then **0.143%** | 0.80, then 0.77% |
| 95000001 | 11,000 | 99.13, then 99.73% | 0.029, then 0.029% | 0.46, then 0.39% |
| 96000001 | 11,000 | 98.74, then 99.53% | 0.014, then 0% | 0.79, then 0.78% |
| 97000001 | 33,000 | 98.96, then 99.75% | 0.048, then 0.063% | 0.84, then 0.76% |
| All | 66,000 | 98.92, then 99.65% (31 of 8,904 missed) | 21, then **25** of 41,655 (0.060%) | 249, then 230 of 32,619 |

So wrong aborts did not fall as they had on the seeds that I tuned on: five are new, and one is gone. A bar of 40% would
spare two of the five. Of the 31 misses, 14 completed.

**A pause that only just missed its budget** ran to its deadline. So, it turned out, did one that missed it threefold:
the cause was a destination slower than the source's link, since the refusal went by the best rate that the host had
seen. At half time it now goes by what the right of way measured, if most holds were uncontested. The study has one
link and cannot show this; `tests/simulator/scenarios/pause_budget_test.cc` does.

## When to throttle

A storm that the guest drives and that will pass cannot be told from one that will not. Throttling early costs the first
kind more than the second that a guest may lose; throttling late leaves no time to judge the second kind by half time.
So a spell of at most 600 ms comes early, if it could be enough, and anything longer comes as late as it can. The price
is that a VM with a long load may wait for over a third of its deadline for a throttle that would have moved it at once.

The 0.4 to 0.8% that still lose over a second are mostly storms that end in the last part of the first half, windows
that first open then, and slow loads. The first detector had 1.1%.

## What failed

- **Throttling two waits and two cycles before half time.** Needless losses rose from 0.9% to 2.8%.
- **Raising the lowest mark as batches pile up**, so that working them off would count as progress. A pile behind a full
  window can only be estimated, and the noise passed for progress: livelocks reported fell from 96% to 87%. Now a pile
  does not count while no lull is as long as one load, since it cannot be cleared then. That gave 99%.
- **Any throttle is worth a try.** One of 50% that cannot stretch a lull to a load only makes a passing storm last
  longer. That aborted four schedules that pass unthrottled.
- **I expected the hard cases to be narrow windows and chance.** Most misses were floods and writers, which the first
  detector excused for ever as still copying, or as waiting for the link ([bugs.md](bugs.md)).
- **Predicting the quiet gap** from the regrowths' period was not needed. The wait for the last answer already says when
  a gap begins. It was enough not to spend a gap on an optional round, and to seek the right of way just before one.

## What is left

A storm that passes between half time and half the deadline is aborted: the report needs that moment. So are a few
schedules whose gaps come by chance, or whose loads take over a tenth of the deadline. Loads of a fifth of the
deadline have regrown only a few times by half time, and are often reported late. Room is an average since the storm
began, by each device's latest load, so loads of very different lengths can keep up a false hope.
The study has no legacy *source*, no faults, and one link.

## On real processes

At `50286f4`, `stalls.toml`, `legacy.toml` and `deep-queues.toml` exit 0 on seeds 1 to 10, nine at a time on a machine
with a load average above 200. In `deep-queues.toml` the drain took 1.08 to 1.10 times its floor, and the longest pause 46 ms.

At `497acc3`, `stalls.toml` and `legacy.toml` exit 0 on seeds 1041 and 1042.
