# The brake counted room that the planner would not give

**How it showed.** An independent reading of the code found three ways for a VM to stay down after its host was cut. Its only room was on the cordoned
destination of its migration; a more urgent VM took the one host that it fitted; or the VMs of a host that was already off took the room first.

**Cause.** `vms_could_not_resume` had a placement loop of its own. It also overlooked a rival copy after a restore.

**Fix.** It rehearses with the planner's order, wishes and obstacles, after the VMs of hosts that are fenced or read as off. The rehearsal restores
placement's tie-breakers, so that the planner then makes the same choices.

**Test.** The simulator's tests `Restarts.AHostIs...`.
