# An independent review of deadlines, allowances, links and caps

The reviewer wrote none of these fixes. "Read" means that the attack was followed through the code, and not run.

| Fix | What was tried | Result |
| --- | --- | --- |
| The guest's allowance | An allowance below the pause budget | [A new bug, fixed](../bugs/small-allowance-refuses-an-easy-vm.md) |
| | The study's 2,200 cases, with the usual allowance wherever no throttle is needed | Held: 1 of 1,054 such cases was aborted, and it allowed no throttling. No livelock was missed |
| | Short queues, where VMs were refused after four lost pauses | [One cause is fixed](../bugs/full-local-queue-stalls-a-pause.md). See below |
| | Read: an attempt that a controller withdraws, to begin the allowance afresh | Held. The source's release brings its tally |
| Rates by path | The same path becomes slow | [Broken, and fixed](../bugs/slowed-path-uses-up-the-allowance.md) |
| | A reservation on another path | One pause is lost. A guest that needs all of its throttling is then refused |
| Slow links | A round trip that rises to 2.2 s, and one of 1.4 s from the first dial | Held, in one attempt each |
| | Read: a dial that outlasts its lookup; a second address; a receiver that stops reading | Held |
| The deadline | Read: each stage with a frozen process or agent; a deadline that is moved in a pause | Held |
| Caps | Read: a paused, cancelled or second drain; a host that begins to send | Held, but such a host has its equal part on top until the cap is next divided |
| Cordons, a released VM | Read: deletion, a later migration, a new planner, a restore, the sweep of old migrations, a source that keeps its slot | Held |

The fix for the storm of regrowths was not attacked.

## Short queues

Before the fix, `short-queues` lost 25 to 34 attempts a run on a busy machine, and often refused a VM. After it, five runs of five
moved every VM, but still lost 9 to 35 attempts, so a refusal remains possible.
The rest look like real losses at the end of a pause, since they come in steps of the retransmission timeout. With 20 ms for that
instead of 50, two runs lost 4 and 11 attempts. That was not adopted, because its cost on other networks has not been measured.

## Simulator seeds

Seed 271058299 is traced, and [the starving of easy VMs](../bugs/easy-vms-starve-beside-a-long-queue.md) has a directed test. It was
fixed after this review, and so were most of [94131987](../bugs/grant-waits-behind-other-migrations.md) and
[94011898](../bugs/loads-in-a-row-outlast-the-simulators-bound.md).

## Tests that were changed

- **The study was weaker, and is mended.** It lifted the allowance in every case, so nothing measured whether the usual settings
  abort a healthy migration or miss a livelock. It now lifts it only where the oracle needs a throttle, and holds each guest to its
  allowance.
- `SlowDevices` is stricter: it keeps its old demands with the allowance lifted, and requires a refusal within the usual one.
- The two `Starvation` tests need a neighbour that is throttled for many seconds. Without the larger allowance they would have lost
  their trigger. Their limits are unchanged.
- So would the two scripts about throttles. Their verdicts are unchanged.
- `needs_throttle` lifts the allowance for a whole workload, which is what every workload had before. The checker still holds the
  other guests to a second.
- `SharedNetwork.ADrainBesideTenants…` was wrong to compare the rate of a few seconds with the mean of the whole drain. Its new
  reference comes from the tenants' own counts, with the same tolerance, on nine seeds. It is weaker in one way, which follows a
  change in the product: beside tenants, no time left is demanded any more.
- `CordonTest.AHostIsNotSafeWhile…` arms its attempt, and demands what it did.
