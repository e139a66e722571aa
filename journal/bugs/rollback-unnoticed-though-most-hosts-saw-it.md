# A rollback went unnoticed though most hosts saw it

The store came back on a disk from when it had one host. That host had lost its own disk, attached first, and started a
VM that ran on one of four later hosts.

A host with no position was counted as one that had seen nothing newer.

It now has no vote. The position that it is given meanwhile is marked, so that a restart does not give it one.

The reproduction `rollback-unnoticed-though-most-hosts-saw-it` shows it, and so does
`AHostThatHasLostItsPositionHasNoVoteUntilTheOthersHaveVoted`.

If most voters lose their disks and a controller restarts before they have attached, VMs wait until every host has been
heard. If all the hosts have lost them, VMs wait for an operator.
