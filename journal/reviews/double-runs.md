# An independent review of the fixes for VMs that run twice

The reviewer wrote none of these fixes. Three bugs were found and fixed, and one case was given a test that is expected to fail.

| Fix | What was tried | Result |
| --- | --- | --- |
| A fence names its run | A fence that is delayed across a restore, which makes its run the latest again | **Ran twice** on real processes: [fixed](../bugs/late-fence-outlives-a-restore.md) |
| A run that has held its VM needs no majority | A rollback to a moment at which the source had armed an attempt and heard no more | **Ran twice** on real processes: [fixed](../bugs/paused-source-resumes-after-a-rollback.md) |
| A fence takes no vote away | Fencing and removing the witnesses after a rollback, and removing the host that runs the VM | **Ran twice** in the model: [fixed](../bugs/retired-voters-hide-a-rollback.md) |
| The same | Removing them before the rollback, and bringing them back after it | **Runs twice** on real processes: [open, and no fix is possible](../bugs/removed-voters-come-back.md) |

These were only read, and held:

- A late fence after a rollback that nobody announced. It is taken, but its VMs wait for the voters, and a new generation
  does not trust it.
- Runs' numbers across restores, and a fence from the backup, which admits no agent and allows no recovery.
- A host with an empty disk, which has no vote until others have voted, even across a restart.
- A change of voters that a rollback interrupts, and a change that is made while there is no VM.
- A host that claims another's VM during a restore, and then says that it cannot start it.
- `--name-is-new`, which does not override a copy that a host has listed.
- Each refusal has a way out: a fence, a revocation, a removal or `vm recover`.
- Workloads that destroy hosts. None destroys most of its voters.

One gap remains. After a rollback that no host has shown yet, a creation waits for no majority. So the name of a VM that
the store has lost can be given to another VM while the first one's host is away. Neither is ended when it returns.

## Tests that were changed

- The fourteen scripts keep their triggers and verdicts. `majority-is-never-counted` and `repeated-recover-outlives-a-restore`
  are stricter. `late-fence-hits-the-next-run` ends in a usage error, so its control has the real trigger, and must be refused.
- `voters.cc` now reads the voters from the controllers' record, where it used to work them out. So the simulator no longer
  checks who they are. The model and `RestoreTest` do, and the simulator's check that no VM runs twice does not use them.
- The liar now votes truthfully when the quorum would otherwise be lost, and claims to have synced everything. The first
  matches the old rule for two voters, and the second is a new lie.
- `store_mistake_trial.cc` lets a VM wait for a host that has not reported, as the new rule demands. It then brings that
  host back and requires the VM to run. `restore.py` likewise gives an operator's word where Baton now asks for one, and
  that time is still counted.
- The trial's operator also mends a lost quorum before the bound on starts applies. That is decided from the world's own
  hosts, and only where no majority of the voters could answer, so it hides no wait that a majority could end. No check of
  safety is suspended meanwhile.
- The tests in `tests/incidents` are as strict. Those that now fence, revoke or restart a host first do so because Baton
  refuses otherwise, and they check the same outcomes.
- `generations.pml` changed only in a comment. `quorum.pml` has no attempts, which is why it missed the paused source.
