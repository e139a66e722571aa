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

## What the instrument alone changes

The same programs (d02db4e4) under both runners, in turn, on `drain-2000` at 2 ms with 0.5 ms of jitter. The machine had 32
AMD EPYC cores and ran nothing else. The five changes were measured only together.

| Seeds 8101, 8102, 8103 | The old runner | The new runner |
| --- | --- | --- |
| Drain over floor | 1.58, 1.63, 1.42 | 1.58, 1.55, 1.59 |
| Pause p50, ms | 36, 35, 37 | 27, 27, 27 |
| Pause p99, ms | 171, 161, 146 | 106, 107, 118 |
| Attempts lost | 223, 81, 72 | 56, 56, 61 |
| Migrations at once | 1,898, 1,869, 1,984 | 2,000 each time |
| API p99, ms | 3,684, 6,313, 3,712 | 348, 334, 285 |
| CPU s of the controllers and the store, in about 80 s | 159, 164, 153 | 203, 199, 205 |
| Cores waiting for the machine's host, s | 9, 23, 1 | 14, 1, 1 |

So the instrument gains nothing on the main number. It does take a third off the p99 pause and over nine tenths off the API's
p99, and neither may be counted for the product: compare with the right-hand column. The control plane used about half of
its five cores on average, and the runner's own clients share those.

## What the new rule found at once

On `tests/workloads/capped.toml`, with 12 VMs and one tenant's flow from each source, the transport of d02db4e4 left Cubic
tenants 0.27, 0.31, 0.46, 0.46 and 0.47 of their goodput. On a stock kernel it left BBR tenants 0.33, and took 0.80 times
its floor. The tests of that file still hold it to every other rule; the share is judged by `scripts/bench`.

## Privileges

The programs stay user 0 and lose its capabilities. Another user could not reach a checkout under `/root`, and all hosts
would share that user's limits, which real hosts do not. `CAP_SYS_NICE` stands in for `LimitRTPRIO`, because a container
without `CAP_SYS_RESOURCE` cannot raise that limit. `CAP_DAC_OVERRIDE` was dropped at first, which broke `sudo scripts/workload`
in a home of mode 0700.

For the package, `CAP_NET_ADMIN` would also let the agent choose BBR, but with it a network-facing process could rewrite the
host's routes and firewall. A file in `sysctl.d` would replace the operator's own list. So the unit adds to that list.

## Errors in the logs

A run with 743 errors in its controllers' logs had been called ok ([what claims cost](what-claims-cost.md)). The runner now
follows the logs, and reports each error that no fault explains. The tests and the benchmarks show those; the exit status
stays with the promises, as the workload format defines it. It starts at time 0, since every controller logs
`wrong_store` before the cluster is created. It times a line when it sees it, since `clock_step` falsifies the line's own time.
