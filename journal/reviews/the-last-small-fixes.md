# Review: the narrowed check for refused puts, a drain's counts, and the rig's check of whose process it signals

A tester who wrote none of it read these fixes, and tried them on real processes for about six minutes, until timed tests needed the machine. So the counts are small.
Nothing was found that the fixes made worse in the programs.

## What broke

- **A drain still counts a VM twice from its source's undrain until it lands.** That stays if the drain is cancelled (2 of 2 runs) or the destination is undrained (1 of 1) meanwhile.
  The programs from before do the same. Its script is `undrained-source-counts-a-vm-twice-until-it-lands`.
- If the destination is undrained just after the landing, the total is now right, but the drain ends INCOMPLETE with 1 of 2 moved (1 run). It ended INCOMPLETE before too, with 2 of 3.

## What held

- By reading: for lack of space etcd refuses only puts, transactions with a put at their top level, and grants of leases. The narrowed check looks for just those.
- 11 rounds of random alarms, clearings, puts, nested puts and erasures: 10 ended with all three members killed or stopped, and 1 with a revocation. The members always had the same keys
  and revision, with every confirmed write and no refused put. Few of the rounds had a refused put.
- Eight scripts passed once each: the four new ones for these fixes, both of refused puts in a store of three, and two that use containers or another user. Their controls were not run.
- The check of the promises passed 1 of 1 run (seed 980000). No audit was run.

## The change to the tests

- No limit, workload or verdict changed. The two scripts marked `TIMED` still run in CI, with nothing beside them. Their controls still run beside others, if at all.
- `owns` was logged in 81 calls. It accepted all 70 live processes, among them VMs, etcd and a container's. The 11 that it refused were gone or zombies.
- `stop` waits for every thread only if it sent the signal itself. `power_off` and `cut_power` still wait only for the main thread, and now not at all for a process that is already ending.
  The two `refused-put-displaces-a-confirmed-one` scripts kill first and call `cut_power` to wait. It returned while two members still had a thread, as it could before. No run failed by it.

## Not tried

- An alarm for corruption, which also refuses erasures. The narrowed check would miss those if the log lacks the alarm's beginning. Baton was not seen to raise one.
- The bottleneck and removed hosts were read, and tried only by their own scripts.
