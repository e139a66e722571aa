# Measuring a drain fairly

## The problem

Commit 00dfcc2 drained `drain-2000` at 2 ms in 1.14 to 1.16 times its floor, and dec5fe2 in 1.44 to 1.56. But each ran
under its own runner, and 00dfcc2's is cheaper. So its runner was taken first, with no change to the product.

| Change | Why |
| --- | --- |
| Hosts write their events to 24 files | Writers to one file share its lock, and one that is preempted there stops the others, inside their pauses |
| A host's own interface holds 100 ms | A local drop stalls TCP for 200 ms, and real hosts hold their senders back instead |
| The control plane has cores of its own | In a real fleet it has machines. Beside 500 migrations it used 81 CPU seconds in about 50 s |
| Programs have only their units' privileges | As root an agent may choose any congestion control. As packaged it may not, and no run showed that |
| Tenants must keep 0.45 | The floor leaves them half. A drain that took more came in under its floor |

## What the new rule found at once

On `tests/workloads/capped.toml`, with 12 VMs and one tenant's flow from each source, the transport of d02db4e4 left Cubic
tenants 0.27, 0.31, 0.46, 0.46 and 0.47 of their goodput. On a stock kernel it left BBR tenants 0.33, and took 0.80 times
its floor. The tests of that file still hold it to every other rule; the share is judged by `scripts/bench`.

## Privileges

The programs stay user 0 and lose its capabilities. Another user could not reach a checkout under `/root`, and all hosts
would share that user's limits, which real hosts do not. `CAP_SYS_NICE` stands in for `LimitRTPRIO`, because a container
without `CAP_SYS_RESOURCE` cannot raise that limit.
