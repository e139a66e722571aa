# Open: a VM that began under an earlier release is shown as running when it hangs

**How it shows.** A simulated VM runs on through an upgrade from 0.1.0 or 0.2.0, and then hangs. It is listed as `running`, is not counted as down, and a dry run passes it.
Found by an independent test of the operator's tools.

**Cause.** [Hangs are found by pings](hung-vm-is-shown-as-running.md), and a process of those releases answers one only as a destination. So the agent sends it none.

**No fix was built.** The agent would have to use another command as a ping. `describe` takes a snapshot, and `renounce` is part of the handover, whose rules would then
rest on how each released program treats a stray one. The gap closes for a VM once it moves or is restarted, which a rollout does for all.

**Test.** The script of this name, which is expected to fail.
