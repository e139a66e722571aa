# Guests that work in phases, and one meter of regrowth

**The problem.** The guests of `phases.toml` outwrite their link for 2 s and rest for 3. Two rounds failed, the throttle went on, and a
guest lost half a second just before it would have rested anyway. In one run a guest spent its allowance and did not move at all.

## Seeing the rhythm

Once a hot set is wholly dirty, the count of dirty pages stands still whether the guest writes or not.

| Way | Verdict |
| --- | --- |
| The VM's process counts its writes | No real hypervisor sees a write to a page that is already dirty |
| Begin a round every 100 ms, and send nothing | It forgets which pages are hot, which is how the first round avoids sending them |
| Move the whole bitmap into a private one every 100 ms | Its cost on the agent's thread grows with the VM |
| Do that for at most 512 evenly spaced words | **Chosen.** A hot set that lies between two sampled words is missed, and the guest is then throttled as before |

The first three were judged on paper. Pages that are written twice between two samples count once. An attempt that only waits is sampled
every 500 ms, and so a busy guest can look slower than the link. Phases are therefore told apart by the guest's own rates, and the link
decides only whether to wait.

## How long to wait

A guest that has not yet rested looks just like one that never will. The wait for it is 1.5 times its first round, of which one passes
anyway. No other factor was tried. No period is fitted and nothing is predicted: a round begins when the guest is seen to rest. One that
begins too late in a rest ends by itself, since pages that are written again are passed over.

`phases.toml`, seeds 9301 to 9303, in turn on a busy machine. The links are thin, so the load hardly matters.

| | Moved | The most that a guest lost, ms | Sent over state | Drain over floor |
| --- | --- | --- | --- | --- |
| Before | 12, 12, 11 | 439, 544, 744 | 1.07, 1.13, 1.48 | 1.22, 1.48, 1.69 |
| Waiting | 12, 12, 12 | 15, 18, 17 | 1.04, 1.03, 1.07 | 1.34, 1.34, 1.46 |

**What it costs.** The first seed drained more slowly. In the study's usual suite, the 600 cases that need throttling took a median of 0.100
of their deadline, against 0.084.

**Not done.** QEMU's memory is an opaque stream, so real guests are not sampled; its `calc-dirty-rate` could feed `Flow::writes`. Nor are
devices. A host does not yet order its first rounds so that each ends as a rest begins.

## One meter of regrowth

Four classes each counted regrowths and timed the lulls between them, slightly differently: `Gaps`, `Room`, `Calming`'s census and
`StallDetector`. They differ mainly in when they start counting. So there is now one `RegrowthMeter`, and each decision holds an instance
and restarts it at its own moment. The decisions and their thresholds are as they were.

On 4,400 cases from seed 700001, before and after both changes: the same 6 of 2,762 convergent cases were aborted, no livelock of 597
was missed, and 2 guests lost over a second needlessly. **That 0.22% misses the study's target of 0.1%, before and after.**

The two new suites were run only afterwards, so they compare with nothing.

| Suite | Convergent, but aborted | Livelocks missed | Lost over 1 s needlessly |
| --- | --- | --- | --- |
| `phases`, 1,000 cases from seed 710001 | 0 of 962 | None drawn | 11 of 929; 71 were slowed at all before their last pause |
| `long-deadlines`, 1,100 from 720001 | 0 of 702 | 1 of 146, reported at 0.504 of its deadline | 1 of 553 |
