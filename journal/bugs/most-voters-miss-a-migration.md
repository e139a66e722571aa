# Most voters missed a migration

Three hosts of five were off while a VM migrated between the other two. The store then came back on a disk from before
that, and the source with an empty disk. The three had seen nothing that was lost, and were a majority. While the destination
was away, the VM was started again on its source. It showed in the model of the quorum, and then on real processes.

Only a fence waited for the voters to sync it. A migration was sure to be seen only by its two hosts, and so was the move of a VM
that its host could not start.

One rule now covers them all: a VM runs on a host only once a majority of the voters have synced a write which shows that it may be
there. For a migration that is the write which arms the attempt, and the source waits for it before its first pause. So the guest
runs during the wait, and nothing is added after the give-up. A disk from before that write is shown to be old. One from after it
has an armed attempt, which only the destination can end.

In a pair the destination's sync is enough, since a new timeline waits for both. So a host whose disk has failed can still be drained.

We also tried having an owner that has lost its disk wait for every host (`BLANK_OWNER_WAITS` in `tests/spin/quorum.pml`). The
model still runs the VM twice, by fencing the source instead. With the rule above it holds (`WITNESSED_MIGRATIONS`).

The reproduction `most-voters-miss-a-migration` shows it. So do `AVmIsNotEvenPausedForAMigrationThatMostVotersCouldNotShow`,
`ItsSourceMayPauseOnlyOnceAMajorityHaveSyncedTheArming` and
`AVmThatItsHostCannotStartStartsElsewhereOnlyOnceAMajorityHaveSyncedItsMove`.

**Cost.** Each attempt takes a round of the voters: three or so writes, and a sync on each voter. Attempts share rounds. On a busy
machine, the median migration of 4 MiB went from about 35 ms to about 40. Large fleets were not measured. While most
voters are away, or cannot write to their disks, no VM moves: its migration fails at its deadline, and says why. An agent of an older
version does not wait as a source, and [does not sync as a voter](old-agents-keep-a-fenced-hosts-vm-down.md).
