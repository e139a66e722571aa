# Restoring the store

A record from before a restore does nothing until it follows a running copy, or an operator says that the VM runs nowhere.
Only `baton cluster restore`, or a position that a controller signed and the store lacks, says that there has been a restore.
After any moment at which the store could have been replaced, starts wait for a majority of the voters, and never for all.

## The problem

Two reproductions on real processes showed that agents believed any store. With the store's volumes unmounted, restarted
agents found no records, and ended every VM and deleted its checkpoints. With a cold backup restored, a VM that had moved
since was started again on its old host while its real copy ran on. A rolled-back store is valid in every way that can be
checked from inside it, so the evidence has to come from outside.

## The first design: a census (d65fec1)

In every timeline, every host reported the copies that it held, in one write each. Until all had reported or were fenced, a VM
that its owner had not reported was held back. A copy that was ahead of its record, or an agent's word that it had seen more,
began a restore. Every agent then started again, and the planner corrected each record: to a running copy if there was one,
and otherwise, once all hosts had reported and a timer had run out, to a start from the journal 2^20 epochs further on.

It was chosen over these:

| Option | Why not |
| --- | --- |
| Require `baton cluster restore`, and forbid the rest | Disks are restored by people and tools that have never heard of Baton |
| Compare the highest revision that a host has seen with the store's | Controllers write several times a second, so the store soon passes any host that was away. Timelines, as in PostgreSQL, keep a position checkable |
| Keep that revision on the host's disk | The disk may be old or empty too. This was our mistake: it is true of one host, and not of most |
| Ask every host before every recovery | One dead host would block all recovery, always |
| Keep a tombstone for each deleted VM | It needs an expiry. The `deleting` record stays instead, until each host that it names is clean or fenced |

It fixed fourteen incidents, and then eleven more were reproduced against it. They have three causes.

- **It believed any host.** One certificate was enough to take another host's VM, have its only copy killed and wreck its
  journal, or to restart every agent. An honest rename did the latter too.
- **It waited for every host.** After any restart of a controller, an empty host that was off for repair kept other hosts' VMs down.
- **It guessed when it could not wait.** A timer decided that every host had been heard, and a VM ran twice. Epochs from two
  histories were then compared, and the real copy was killed.

The simulator had found these in it, and each was mended by another case:

- A rollback that never happened (2 seeds in 400,000 migrations). A destination reported a copy that then died, and the report was
  read as a copy ahead of its record. Hosts held their reports back until the store had answered the claim.
- A fence that stood for a report (6 seeds). Fencing a replaced machine again completed the census a moment before the new machine
  could report. A fence stopped counting while another agent with VMs waited for the name. At first any waiting agent had that effect, and
  in 8 seeds VMs stayed down, waiting for a clone that had left.
- In three of 3,500 seeds a cluster was created again, and a host's clone registered before the host. Nothing can tell the two apart, and
  that is still so.

## The second design: generations

[claims.md](../docs/claims.md#when-the-records-are-wrong) has the rule. These were the choices within it.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What proves a rollback? | One position, signed with a controller's certificate | A majority of unsigned claims needs no cryptography, but a late witness could then do nothing, and an even split would never end. A key kept in the store is cheaper, but a cluster that was created again has another key, so its hosts could not show anything to the original disks |
| When does a host get a position? | With every message after it changes | With heartbeats alone, a VM can move and the store be swapped between two. Now the source of any move is a witness of it. A controller signs once for each revision that it sends, and sends its certificate once for each stream |
| How is it kept? | A thread overwrites one file, with no sync | A sync for each message would compete with etcd on a shared disk. A power cut costs the last half minute, and a wrong disk is rarely that new |
| How is the majority counted? | Controllers gossip the names of their hosts, and one write records it | A write for each host is what made a timeline dear. Adding up counts would let a host that attaches to three controllers vote three times |
| What starts again? | Controllers | Agents did, which let one host disturb all others, and cost a registration each. They now forget their views, and the handover's own rule for a closed record ends their attempts. Controllers could have stayed up too, but one that never knows two generations has no case for the change, and its restart voids every write in flight |
| Who makes a record follow a copy? | The host's controller, from one list, 100 hosts at a time | If each VM asked for itself, 200,000 of them would repeat their requests every second while the store was busy |
| When does the new journal begin? | In the same write, from a snapshot in the list | Begun by the next append, it would be empty if the VM died first, and the VM would boot afresh |
| How is the old journal set aside? | Journals have numbers, and the record names one | Copying it takes a read, and a write of up to 1.5 MiB |
| Is a given-up copy ended once another is adopted? | No; it is listed | It would spare an operator a command, but the other copy may be a liar's |
| May an operator recover a VM whose host is merely away? | No; the host must say that it lacks the VM, or be fenced | `vm recover --all`, typed a second after a restore, would otherwise orphan every running VM |
| Does a removed host stay out? | No; it joins as a new one, with its cordons | Refusing it needs a way to undo the removal. Revoking its certificate already does both |

### What the model changed

The Spin model ([spin-models.md](spin-models.md)) was written from the rule while the code was being written, and the code was
committed after it. The rule as we had first put it failed.

- **We stamped copies with the generation.** An operator can adopt a copy within one generation, and the record then still
  described the copies that it had displaced. Hence the lineage, which is drawn afresh each time.
- **An operator's choice of a given-up copy can be in a backup**, and come back after that copy has given the VM up again. Voiding
  the choice in a new generation was not enough; it lapses with its timeline, unless [it is renewed](bugs/restarted-controller-drops-an-adoption.md).
- **A late refusal can close a new attempt of the same number.** The model has each write name its lineage. The code gets the same from
  the controllers' restart, since every write is conditional on its timeline; within one generation, attempts' numbers never fall.
- With a strict majority attending, it is enough that half of the hosts are witnesses.

### What an independent reader found

A reader who had not written the code attacked it on real processes, with a host's certificate and the runbook in hand. It
reproduced sixteen faults. The rule itself needed three additions.

| What happened | What the rule lacked |
| --- | --- |
| The same backup was restored three times. A position from the first restore then began a generation days later | A position carries its generation's ancestors, and the store takes them over |
| **A VM ran twice.** Every host showed a rollback, but the controller that had signed their positions was revoked. They were counted as a majority for the old disks | A host that shows what it cannot prove keeps its position and has no vote |
| **A VM ran twice.** Hosts were `up` by the backup's word, which is what the runbook told the operator to check before `vm recover` | A host's record, like a VM's, says nothing until it is of this generation |

The other thirteen were in the code around it. The worst two were these. Runs were numbered again after a restore, so a true
`fence --run` hit a live run. And one of our own fixes let a record that was being deleted adopt, and so end, the copy that
the operator meant to keep. The rest were unbounded lists and writes from one host, a revoked host that got in before the
controller had read the store, and advice that led to the wrong copy. What held: 141 restores and 126 rollbacks under 5,435
migrations and 269,803 confirmed writes, with no VM seen twice in 322,330 samples. The simulator's six bugs are in
[simulator.md](simulator.md#hosts-that-lie-and-hosts-that-stay-away).

### Size

We wanted the new code to be two thirds of the old, and **it is a ninth larger**. These are whole files, in lines.

| Part | Census (d65fec1) | Generations |
| --- | --- | --- |
| Deciding: the census, the restorer and the inventories; now the quorum, the hosts' lists and the pure rules | 505 | 453 |
| The agent's side, which now keeps its position in a file | 95 | 168 |
| Noticing a wrong store: `checked_store` and `timelines` | 381 | 408 |
| Operators' calls and commands, which now include `vm recover` | 239 | 355 |
| Backups | 248 | 248 |
| In all | 1,468 | 1,632 |

Our wrong guess was that the census was most of it. It was a third, and the rest is needed under either rule. We considered
letting `checked_store` fail requests while it checks the store, instead of holding them, and dropping its timer. The first makes
every short outage visible to guests and operators. Without the second, a controller that was cut off since before the backup would
carry on with the old disks, and wait for no majority. That timer only ever adds a wait. A swap that is quicker is still noticed
by any controller that has seen a later revision, but the simulator draws none so quick.

## The third design: reports and voters

Fourteen more reproductions showed two gaps; [bugs/](bugs/) has each. Baton took a host that had attached for one that had reported,
and took silence for the absence of VMs. And the majority was counted over whichever hosts the disk happened to list, though nothing
had made them see what was lost.

A host's record now carries the generation in which its list was taken in, or in which it was fenced. For the second gap we first
tried this rule: a fence moves VMs once half of the hosts have synced it, and then no longer counts. `tests/spin/quorum.pml` fails
it with four hosts (`HALF_IS_ENOUGH`). Two hosts fence a third and take its VM; after a rollback the other two fence one of the
first pair, and start the VM again. The two halves see the same thing, so no rule can let every two of four go on.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who votes? | An odd number of hosts, at most 15, named in one record. Hosts that are up and not cordoned come first, a rack at a time | Every host: 40,000 votes do not fit a record, gossip cannot be relied on to count them, and an even number can split |
| What do they sync? | The write that gives the VM its new owner | The fence: a disk from between the two would give the VM to another host |
| How do voters change? | As in Raft's joint consensus. The old majority syncs the write that names the new voters, and until then a new timeline needs both | At once (`VOTERS_CHANGE_AT_ONCE`): an old disk then asks hosts that never saw the change |
| May a host with an empty disk vote? | Not until a rollback has been ruled out without it. The position that it gets meanwhile is marked, and stays so | Counting it after its next restart (`ANY_POSITION_COUNTS`) only puts the mistake off |
| Does a migration wait for the voters? | Yes. They sync the write that arms each attempt, before its first pause (`WITNESSED_MIGRATIONS`). So no VM can leave a failing host while most voters are away | Not waiting (`MIGRATIONS`) [ran a VM twice](bugs/most-voters-miss-a-migration.md). Syncing the attempt's opening leaves a disk from between the two |

The model also showed that a fenced host which comes back and starts its own VM is seen by nobody else. It is one of the hosts
that a disk cannot know of.

**What it costs.** A fence's VMs start a few writes and one sync later. With three hosts, losing two at once now needs an operator.
With four, two that are left go on only if both vote, which is three splits of six, and always if the third was drained or had been
away. About one ordinary seed of the simulator in 65 loses its quorum and needs the runbook; it destroys hosts in pairs.

## The store's own id

The id on `baton-store`'s disks is the cluster's id with a random part added. A restore puts the same cluster into a new store, and
the members must then refuse a disk of the old one.

A timeline begins at every start of a controller and after every silence of the store, not only when all controllers were
away. A controller that was cut off since before the backup sees a store that is continuous with all that it knows, so its
word that nothing happened is worth nothing.
