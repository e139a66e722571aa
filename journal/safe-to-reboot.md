# Cordons, and when a host is safe to reboot

**The problem.** A drain that moved 0 of 80 VMs ended as `FINISHED` at 100%, in green. "Finished" meant only that the
drain had nothing more to try, and blocked VMs counted as done. `undrain` took a host out of every drain, so one operator
could put VMs back on a host that another was about to reboot. Both were found by using Baton as a new operator would.

## What a drain reports

A drain that leaves a VM behind now ends as `INCOMPLETE`, and its percentage is VMs moved over VMs in all. It used to
count bytes in flight and was never allowed to fall, so migrations that copied everything and then failed left it near
100. The price is that the bar of a drain of one large VM stays at 0 until it moves; the time left still follows bytes.

Undraining some hosts used to remove their VMs from the counts, which would have turned an unfinished job into
`FINISHED`. Their counts now stay.

## Where a cordon is kept

| Option | For 40,000 hosts | Verdict |
| --- | --- | --- |
| A field of each host's record, or a key for each host and cordon | 40,000 writes. A stock etcd allows 128 in a transaction, so a drain could be half cordoned | No |
| The drain's record, as before | One write, but no cordon without a drain | No |
| One record with an owner, a reason and a set of hosts | One write. Lifting it from one host rewrites the list | Chosen |

The drain keeps its own list of hosts too. The mirror can deliver the two records at different moments, and a drain
that briefly had no hosts would cancel its migrations.

`undrain` lifts only the cordons of the caller's drains, so that a maintenance script does not lift "failing memory",
set by hand with the same certificate. A script that retries a failing drain would have piled up cordons, so a new try
replaces the cordon of the last.

## What makes an agent's word fresh

The records alone cannot know of a VM that has no record, so the agent must agree. We considered, and did not build:

- **Writing its word to the store.** Every controller would see it, but a stored word never goes stale by itself.
- **Asking the agent on each call.** A list of 1,000 hosts would wait for 1,000 answers, through other controllers.
- **The age of its last heartbeat alone.** In the largest fleet an idle host speaks every 10 s, so an agent that froze
  just before the cordon would still count.

Instead the agent echoes the name of a cordon with its count of VMs. Hosts are never added to a cordon, so the echo proves
that the count was taken while nothing new could arrive, with no clock involved. Age only retires the word of an agent that
has fallen silent.

A drain does not wait for this before it says `FINISHED`: one unreachable, empty host among 40,000 would keep it running
for ever. `baton drain` does wait, and fails if a host is not safe, since scripts reboot on its exit status.

## Checks

In the simulator an operator polls each drained host until it is called safe, and `reboot_checker.cc` then watches it.
A campaign of 446,611 migrations had 14,735 such answers and no violation. A mutant that calls a cordoned host safe as
soon as it owns no VM is caught.
