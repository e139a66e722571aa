# Restoring the store

## The problem

Two reproductions on real processes showed that agents believed any store. With the store's volumes unmounted, restarted
agents found no records, and ended every VM and deleted its checkpoints. With a cold backup restored, a VM that had moved
since was started again on its old host while its real copy ran on. A rolled-back store is valid in every way that can be
checked from inside it, so the evidence has to come from outside.

## Ending a VM

| Option | Why not, or why |
| --- | --- |
| Keep a tombstone for each deleted VM | It needs an expiry, and a host that is away for longer is back at the start |
| **Keep the `deleting` record until each host that it names is clean or fenced** | Chosen. It already worked so, and the rule "no record, so end it" could simply go. Only a host that was fenced wrongly can hold a deleted VM, and an operator should hear of that |

## Noticing a rollback

| Option | Why not, or why |
| --- | --- |
| Require `baton cluster restore`, and forbid the rest | Disks are restored by people and tools that have never heard of Baton |
| Compare the highest revision that a host has seen with the store's | Controllers write several times a second, so the store soon passes any host that was away |
| Keep that revision on the host's disk | The disk may be old or empty too |
| Ask every host before every recovery | One dead host would block all recovery, always |
| **Timelines, as in PostgreSQL, and a report from each host in each** | Chosen. A position stays checkable however far the store advances. With no witness left, the VMs' own processes still are the evidence, and only VMs that their owner did not report wait |

A timeline begins at every start of a controller and after every silence of the store, not only when all controllers were
away. A controller that was cut off since before the backup sees a store that is continuous with all that it knows, so its
word that nothing happened is worth nothing. The price is one write for each host each time. It has not been measured on a
large fleet.

## Starting again

After a restore, controllers and agents replace their processes, and do not repair their memory. Both keep the newest view
of each record by revision, and agents also remember runs and attempts. Starting again is a path that they already had, and
it ends every attempt, so what the hosts then report no longer changes.

## The store's own id

The id on `baton-store`'s disks is the cluster's id with a random part added. A restore puts the same cluster into a new store, and
the members must then refuse a disk of the old one.

## What the simulator found

The first 100,000 migrations with faults passed. 400,000 more showed two faults, in eight seeds.

- **A rollback that never happened** (2 seeds). A destination reported a copy that had just begun to run. The copy died, the
  destination refused the attempt, and the controller then read the report as a copy ahead of its record. A host now
  holds its report back until the store has answered the claim.
- **A fence that stood for a report** (6 seeds; five were traced). A host's machine had been replaced since the backup, so
  the restored store refused its agent until the old machine was fenced again. That fence completed the census a moment
  before the new machine could report, and its VMs were started a second time. A fence no longer counts while another
  agent that holds VMs waits for the name, and a restore waits a few seconds after the last host is accounted for. At first
  any waiting agent had that effect, and in 8 seeds of the next campaign VMs stayed down, waiting for a clone that had left.

3,500 more seeds with a mistake in each found a limit. In three, a cluster was created again on an empty store, and a host's
clone registered before the host. Nothing is left that could tell the two apart, so the simulator no longer runs a clone of a
host that the store has no record of.
