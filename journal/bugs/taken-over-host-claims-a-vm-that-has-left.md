# A host that was taken over had a VM that had left it started twice

After a restore, the host that the backup names listed a blank copy of a VM that had since moved. The record followed it, and the real
copy was left unrecorded. When an operator then fenced the liar, or moved the VM, the blank one was started beside it on an honest host.
A check of the promises found it.

The owner's word is taken at once, so that a VM whose own host and store are well need not wait for other hosts.
[The fix for other liars](taken-over-host-has-a-vm-started-twice.md) did not cover that host.

A VM whose record followed its owner's copy now goes to no other host, by a migration or a fence, while a host whose first report had a
running copy of it still lists one. If it is down, it also waits until every host has reported. The VM, its migration and its drain say what they wait for.

**What is left.** The liar still gets the record, so the real guest's writes wait until an operator adopts its copy. Baton cannot
choose. Swap the two hosts' parts, so that the owner is honest and the other claims a later epoch, and it sees the same messages.
Following the later copy would therefore let any host take any VM, and following neither would let any host stop any VM.
A live migration before the real copy's host has reported is [still open](taken-over-host-sends-a-vm-that-has-left.md).

The reproduction of this name shows it. It used to demand that the record follow the real copy by itself. It now fences the liar, and
demands that the VM runs once, and keeps its writes when it is adopted. `AnAdoptedVmIsNotMigratedWhileAnotherHostRunsIt` and
`AnAdoptedVmLeavesItsFencedHostOnlyOnceEveryHostHasReportedAndAnyRivalIsShutOut` show it too.

**Cost.** After a restore, one host that is away and not fenced holds up the VMs of fenced hosts. A host that lies
in its first report can keep a VM from moving until it is revoked or fenced. A later lie cannot
(`ACopyThatAHostListsOnlyAfterItsFirstReportKeepsNoVmFromMoving`).
