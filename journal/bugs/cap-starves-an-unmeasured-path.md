# Under a cap, a VM whose path has yet to be measured is overtaken until its deadline

**How it shows.** `capped-drain-opens-more-than-its-cap-can-pause` failed in a full run. A VM with 8 MiB of final state was refused as `pause_budget` "at 30 MiB/s", on loopback.
Repeated at a load of about 70, it failed 7 runs of 16, and 2 of 12 with 0.3.0. A source now [fills one destination first](../keeping-sources-apart.md), so its path to the next is
more often new while other VMs are waiting for the cap.

**Cause.** Both parts were needed.

- The 30 MiB/s was no measurement, but a guess from the little that the path had carried. A cap makes a measurement slow, and the source waited for that only if the pause
  would fit at the guess. So it gave the reservation up unmeasured, and took that for evidence against the pause.
- No reservation is asked for while the host owes its cap. As soon as that was paid, a later VM that needed none paused, and the host owed again.

| Change | Runs that failed |
| --- | --- |
| A wrong guess: call it `deadline`, so that the drain tries again | 9 of 20 |
| Another: the probe's chunks are too small, so send larger ones | 7 of 20 |
| Wait for the measurement if the pause would fit at the host's best rate | 7 of 24, nearly all now as `deadline` |
| **That, and a later VM's large pause lets earlier ones ask and measure first** | **0 of 24** |
