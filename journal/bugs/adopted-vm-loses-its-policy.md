# An adopted VM lost its policy if its agent had restarted

**How it showed.** A VM was created after the backup, and its agent restarted during the restore. `vm adopt` then gave it no group and the default pause budget.
[The first fix](group-stays-together.md) had left this case open. An independent test then showed that nobody need touch the agent, which starts again by itself when the store lacks its run.

**Cause.** With the record gone, the policy was only in the agent's memory.

**Fix.** The agent writes each policy that it sees to a file in the VM's run folder, which lasts as long as the process (`host/policy_note.h`). The next agent lists the copy with that.
The process takes no part, so VMs that began under 0.2.0 are covered once an upgraded agent has seen their records. A change that never reached the host is lost with the store's other writes.

**Tests.** `tests/incidents/test_an_adopted_vms_policy.py`, `adoption-with-no-backup-loses-every-policy` and `agent-started-since-the-backup-loses-policies`.

**Cost.** One small file for each VM that has a policy, written off the agent's thread.
