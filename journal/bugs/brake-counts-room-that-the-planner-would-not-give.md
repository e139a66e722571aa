# The brake counted room that the planner would not give

**How it showed.** An independent reading of the code found three ways for a VM to stay down after its host was cut. Its only room was on the cordoned
destination of its migration; a more urgent VM took the one host that it fitted; or the VMs of a host that was already off took the room first.
An independent test of fencing added a host whose only room had no storage. It also showed the brake holding for a guest that had been told to stop, and for the room kept for a VM's own restart.

**Cause.** `vms_could_not_resume` had a placement loop of its own. It also overlooked a rival copy after a restore.

**Fix.** It rehearses with the planner's order, wishes and obstacles, after the VMs of hosts that are fenced or read as off. The rehearsal restores
placement's tie-breakers, so that the planner then makes the same choices. Just before a cut, the hosts that it chose are asked about their storage.

**Test.** The simulator's tests `Restarts.AHostIs...`, `host-is-cut-though-the-only-room-has-no-storage`,
`guest-that-was-told-to-stop-keeps-a-hung-host-on` and `room-kept-for-a-restart-keeps-a-hung-host-on`.
