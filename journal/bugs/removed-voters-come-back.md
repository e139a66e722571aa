# Voters that were removed come back with an old store (open)

Two hosts of three are lost. The operator fences and removes them, and their VM resumes on the third. The store later
comes back on a disk from before that, and both hosts are repaired. While the third is away, they start the VM again. The
reproduction `removed-voters-come-back` is expected to fail, and `REMOVALS` in `tests/spin/quorum.pml` fails likewise.

A removal lets a VM move with fewer witnesses than a majority. So does `vm recover`, and so does a restore, which chooses
new voters. Every word was true when it was given.

No fix is possible short of giving up one of two things. The store and the two hosts are exactly as they would be after
a power cut in which the third had died, so they could refuse only by waiting for every host after every power cut. Or
the VM could have stayed down for good when most voters were lost.

Wipe the data directory of a host that was removed before it is started again. It then has no vote, and the model holds
(`REMOVED_ARE_WIPED`).

A second reader checked this argument, and it stands. It is the case in which the store and every host that can be reached have gone back
together. The same was true of [a migration that most voters missed](most-voters-miss-a-migration.md), but a migration can be refused,
and the VM runs on. These other ways out were weighed:

| Way | Why it fails |
| --- | --- |
| Revoke a removed host's certificate | The revocation goes back with the store |
| Have controllers keep a position on disk | It would pass the script. But a controller's disk may be empty or old too, and its silence must then count for nothing, or a power cut stops every VM |
| Have the third host stop its VM when it hears no controller | Then an outage of the store stops every VM, and its agent may be dead |

`vm create --name-is-new` is a fourth way to run a VM with fewer witnesses than a majority.
These, and the [votes of older agents](old-agents-keep-a-fenced-hosts-vm-down.md) that a power cut takes back, have no scripts of their own. In each,
the store and every host that can be reached have gone back together.
