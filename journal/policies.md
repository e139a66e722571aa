# VMs' policies

## The problem

After a pass over 40 hosts, sets of replicas shared hosts, and a tenant's budget of 50 ms had been forgotten: budgets belonged to drains, and
placement knew nothing of groups. The options that were not chosen were reasoned about, and not built.

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| Where a policy is kept | The VM's record | Its spec | A VM's processes keep the spec, so it cannot change. The cost: a VM that is adopted with no record has no policy |
| Where a budget is enforced | In the migration's reconciler, at every review | Where each kind of migration is made | One place serves drains, single moves and moves aside, and a policy that is tightened under a running attempt |
| Two controllers placing one group | Each write compares and writes a key hashed from the group and the rack | A key for the group; or holds in each controller's memory | One key would serialize a group of 1,000 across the fleet. Holds cannot see another controller. With the rack in the key, one rule serves both kinds of spread |
| Finding a group's hosts | A list made for each placement | A resource that each host has one of | That would split the index of room by group. The list costs time in proportion to the group, hence the limit of 1,000 |
| Giving notice | Nothing is stored: the API works out the planned move from the drain or rollout | A queued migration for each VM, made at once | Those would be outside the drain's limits and its pause, and 200,000 of them for a rollout |
| A drain's priority | It orders only drains | Adding it to its migrations' | An existing `--priority 5` would have begun to starve single migrations on the same link |
| An urgent move on its source's link | Each step of priority makes the attempt due a week earlier | A second key in the scheduler | The scheduler already serves by that time, and nothing else reads it |
| A controller of an earlier version | A policy is refused while one is live | A note in the upgrade steps | As the planner it would break the policy in silence. One that is started later is not stopped |

## What the simulator found

The first version applied the policy at every review, and so changed the settings of migrations that were already cleaning up. Ten of the first 119 seeds
of `--rollouts` caught it.

## What remains

- A VM whose only room is beside its group is blocked. Baton does not move the other VM out of the way.
- On a host that joins a drain or a rollout later, notice counts from that one's start, and so can be short.
- A rollout's host keeps its place while it waits for a window that closed during its drain.
- The simulator's trials do not check windows or the order of priorities; only written tests do.
- The trials of rollouts have no spare hosts, no lying host and no mistakes with the store.
