# A renamed host's VMs were stranded, hidden or overlooked

Found by an independent test of the runbook. Each name is that of its script.

| How it showed | Cause |
| --- | --- |
| `adoption-after-a-rename-forgets-a-stop`, `rename-during-a-migration-strands-the-vm`, `renamed-source-cannot-resume-its-guest` | `vm adopt` took the copy for a rival of the recorded one, as after a restore |
| `renamed-destination-hides-its-vm` | The same; and the agent kept claiming an attempt that did not name it, in place of listing the copy |
| `vm-that-dies-in-a-rename-stays-down` | It left no copy to adopt. `vm recover` now changes the name for such a VM |
| `second-rename-forgets-a-stop` | The machine's later name was taken to be a dead one in between |
| `renamed-host-is-overbooked` | The new name was up, and looked empty, before it had listed its VMs |
| `renamed-host-takes-its-vms-out-of-their-pool` | [Labels stayed with the old name](renamed-host-loses-its-cordon.md) |

**Fix.** If the record has that very process under the machine's former name, adoption changes only the name. The rest goes as after any restart of the agent.
A host that joins with VMs is up only once it has listed them.

**A test changed.** `test_a_host_with_a_running_guest_and_a_stopped_one…` required the adoption to drop an accepted stop. It no longer gives that stop, and the first script
above requires it to be carried out.

**A VM that was being handed to the old name** stayed paused until that name was fenced (`renamed-destination-leaves-a-vm-paused`). It needs two things, which a restarted agent would have given.
The planner now refuses the attempt, once the new name has the same boot and locks and lists no copy of the VM. And the new agent, which alone can count those locks, writes the old name's
list of runs as a later run would. A false word from a host moves only the record, since the source resumes only on the storage's proof.

**A VM that died in a reboot under the new name** waited for a fence even after `vm recover` (`vm-that-dies-in-a-reboot-under-a-new-name-stays-down`). The agent now takes the same proof of a
reboot as under one name, if it also has the old name's lock id.

**Left to a fence:** a handover to a host that is both rebooted and renamed. Nobody has given their word there, and a clone with a name of its own looks the same while its original runs on.
`RenamedDestinationTest.TheAttemptIsRefusedIfTheHostHasRebootedToo` is expected to fail.
