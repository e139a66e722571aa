# Most voters miss a migration (open)

Three hosts of five are off while a VM migrates between the other two. The store then comes back on a disk from before
that, and the source with an empty disk. The three saw nothing that was lost, and are a majority. While the destination
is away, the VM is started again on its source. The reproduction `most-voters-miss-a-migration` is expected to fail.

A fence waits for the voters to sync it, but a migration is sure to be seen only by its two hosts. So this takes a
rollback that nobody announces, a source that has lost its disk or is fenced, an absent destination, and most voters away
from the time of the copy until the rollback.

We tried two fixes in `tests/spin/quorum.pml`, and built neither. In the first, an owner that has lost its disk waits for
every host (`BLANK_OWNER_WAITS`). That would pass the script, but the model still runs the VM twice, by fencing the source
instead. To close that too, every fence would have to wait for every host.

In the second, the voters sync each move before the VM runs on its destination (`WITNESSED_MIGRATIONS`), and the model
holds. In the code they would sync the write that arms an attempt, before its first pause. Every migration would then take
a round of the voters, and no VM could leave a failing host while most of them were away. It is the fix that is left to try.
