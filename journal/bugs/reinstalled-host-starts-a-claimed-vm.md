# A host that was installed afresh started a VM that it had falsely claimed

After a restore, a host that was taken over [claimed a VM that had left it](taken-over-host-claims-a-vm-that-has-left.md). The operator
fenced it, installed it afresh and started it. Its honest agent then started the blank VM beside the real one. A review of the fix found it.

Rival copies were looked for only before a VM went to another host, and not before its owner started it again.

The record now names the run that supplied the copy. A later run, unless it has held the VM's process, may not start the VM while a host
whose first report had a running copy still lists one. If the host has since been fenced, or has come back with an empty disk, the start
also waits until every host has reported. The VM says what it waits for, and the real copy can be adopted meanwhile.
The simulator's check of progress allows for both waits (seed 870 has one). A host that merely reboots does not wait for hosts that are away:
one that was taken over and keeps its disk still is, and can run what it likes.

The reproduction of this name shows it, and so do `ALaterRunDoesNotStartAnAdoptedVmWhileAnotherHostRunsIt`,
`AnAdoptedVmWaitsForEveryReportAfterItsHostWasWipedButNotAfterAReboot` and `AnAdoptedVmWaitsForEveryReportWhenItsFencedHostReturns`.

**Cost.** After a restore, a host that is away and not fenced holds up the VMs of a host that returns from a fence or with an empty disk.
A host that lies in its first report can keep a VM from resuming after a reboot, until it is revoked or fenced.
