# Remembering hosts' failures in one place

**Problem.** Two reproductions on real processes gave wrong answers with no fault of Baton's own. In `full-rack-hides-an-empty-one` a
migration remembered its last eight refusals, so ten full neighbours sent it round in a circle beside an empty rack. In
`fenced-hosts-vm-stays-down-beside-room` a VM stopped after sixteen hosts. Both lists belonged to one VM, so each VM also paid for
the same lessons again.

**Options.** Only the last was built.

| Option | Why not |
| --- | --- |
| Longer lists | Any bound is a wrong answer in a larger fleet, and they live in records that are rewritten at each step |
| A record for each host in the store | A write for each failure, just when the fleet is in trouble, and a gap in which the next VM still goes there |
| Cordoning a host that fails | A broken source, or one bad VM, would cordon the fleet |
| Each controller reads failures out of the VMs' records as they change | Chosen. No write, and a new planner already knows. A controller that restarts forgets, which costs one more try of each bad host |

**The rule.** A failure only puts a host last. Three marks do that, in this order: it has failed since this VM began to fail; it has
failed lately; two of its rack have failed since this VM began to. The first is what ends the circle. It needs no list, only the
time of the VM's first failed migration, which the store has already.

**A failure may not be the host's.** Avoiding a host for every VM after any failure is simpler. But a source with a cut cable would then
mark all destinations, and a VM with a spoilt disk all hosts; the first to be cleared would get a whole drain. So a failure has a
scope (one source, one VM, VMs of at least that size), which a second, different failure widens. For the same reason a lost link
costs a host only 2 s at first: a destination that was killed for a moment should not sit out a drain.

The first version widened the scope to all VMs as soon as a second VM had failed to start on a host. Two VMs with spoilt disks then
made the whole fleet avoided. The scope now lists the VMs, and counts for others only once one of them has run somewhere. Such a VM
also rests 50 ms longer at each host, up to a second, so that its tour of a large fleet costs the store little.

**What is still bounded.** A drain blocks a VM after twenty migrations that ended with `peer_lost`, even beside untried hosts. The
source may be at fault, and 40,000 hosts never run out. Each of those migrations tries hosts for its whole deadline.

**A death on a cordoned host** uses the path of a failed start. The controller answers the host's request to recover by raising the
epoch with no run, as a failed start does, so the planner may give the VM away and agents need no change. A host that has rebooted
still restarts its own VMs: only a VM that ran under the asking agent is declined.
