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

**Open.** `renamed-destination-leaves-a-vm-paused`: a VM that was being handed to the old name, and never ran there, stays paused until that name is fenced.
The new agent would have to refuse attempts under the old name, on its own word that it is that machine. That was not built.
A refusal by the planner is not enough, since a simulated VM's source also needs the end of the old name's process on the storage, which only the new agent can prove.
Both would rest on a host's own description of its machine, so one that was taken over could settle another's handover. The runbook's fence of the old name, once it owns no VMs, ends the wait.
