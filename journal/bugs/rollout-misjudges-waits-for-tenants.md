# A rollout misjudged its waits for tenants

**How it showed.** An independent test of notice and windows found three faults.

- While a rollout waited for notice, the agent of a host that was done went down for 30 s. The worker exited, and later hosts were emptied for nobody.
- A host whose VMs' windows never coincide stayed `emptying` for days, which raised `BatonRolloutStuck` and gave no reason.
- After 60 s of notice, the time left was 313 s where it was 12, and the standstill leapt from 0 to the whole wait.

**Cause.** `awaits_tenants` was a by-product of choosing the text of `waiting_for`, so any other text hid it. And nothing recorded when a wait had ended, so it passed for the first host's work.

**Fix.** One function decides whether only tenants hold the rollout up, for hosts that are emptying too. A host's step stores when the waits for its tenants end,
and pace and standstill count from the latest such time that has passed. To have the planner write that to the rollout's own record was rejected: operators' commands would conflict with the write.

**Cost.** After each wait, the time left is unknown until another window of hosts is done.

**The instant between.** Until the next host was begun, the standstill still showed the whole wait. `notice-counts-in-a-rollouts-pace` met that instant once on a busy machine, and failed.
The view now asks the host that is due when its wait ended, as that host's step will. `RolloutTest.AWaitForNoticeIsNoStandstillEvenBeforeTheHostIsBegun` looks every millisecond.

**Tests.** `worker-that-waits-for-tenants-quits-at-a-blip`, `rollout-that-waits-for-a-window-is-called-stuck`, `notice-counts-in-a-rollouts-pace`, and `notice-beside-a-host-that-is-out-counts-in-the-pace`,
which an independent test of the first version found.
