# An independent review of the fixes for voters, claimed VMs, containers, lifts and process ids

The reviewer wrote none of these fixes. Each fix's own script shows its bug with the earlier programs, and passes with the present ones.
Nine bugs were found on real processes, six of them new with these fixes. Each showed in two runs of two, and not without its trigger.

| Fix | What was tried | Result |
| --- | --- | --- |
| An adopted VM stays on its host | The liar is fenced, installed afresh and started under its name | **Ran twice**: `reinstalled-host-starts-a-claimed-vm` |
| The same | Restarting the controller, the store and the real copy's agent, also while that copy is frozen; then a fence, and `vm recover` | Held |
| A reboot is no proof in a container | The restore loses the fence by which the host entered its container, and the next agent is outside | **Ran twice**: `restore-hides-a-containers-vm` |
| The same | Upgrading an agent that has always been in a container | **New. It is locked out, and its VMs' writes wait**: `upgrade-locks-a-container-out` |
| Voters hear of every move | One of a pair is down, and a third host is added | **New. Nothing starts or moves**: `third-host-stops-a-pair` |
| The same, and of every new VM | One of a pair dies, and is given a VM | **New. Nothing starts on the other**: `vm-on-a-dead-host-stops-a-pair` |
| The same | 21 creations and 229 migrations on five hosts, while three controllers were killed, two agents at a time frozen, and the store and agents restarted | Held. None failed, the slowest took 4 s, and every VM ran once with its last write |
| A creation waits for the voters | What the operator is told meanwhile | **New. That no controller answered**: `waiting-creation-blames-the-controllers` |
| Lifts pass through a restore | Revoking again what a host has brought back, and then lifting it | **New. The lift is undone**: `lifted-revocation-comes-back` |
| The same | A lift from before the upgrade | **New. It is forgotten**: `upgrade-forgets-a-lift` |
| No stranger's group is killed | The dead VM's folder is gone too | **It is killed**: `agent-kills-a-stranger-once-the-folder-is-gone` |

These were only read, and held:

- A rollback to a disk with an armed attempt, or with a VM that has been placed but not started.
- A later write to an armed record, which does not take the source's permission back. No throttle is spent while voters are awaited.
- A real copy on a host that joined after the backup. If it has processes, it is unaccounted for until its first report, which so counts.
- A name that was revoked twice, in either order of hosts. No host's list lifts what the store itself has kept.

Not tried: a controller of the earlier version that is shown a list with lifts. By reading, it takes each for a revocation of a name that
begins with "-", which nobody can lift.

## Tests that were changed

- `most-voters-miss-a-migration`. The old one needed a migration to succeed that must now fail, so it had to change. The verdict is the same,
  and it now also demands that the VM resumes. It shows its bug with the earlier programs. Its first lines say that the migration must not move the VM,
  which only the double run checks. With the fix no migration happens in it, or in its control.
- `taken-over-host-claims-a-vm-that-has-left`. The old verdict demanded that the record follow the real copy by itself. P73 excepts just that,
  and nothing can tell the two hosts apart, so it was wrong. The new one drops that demand, and adds two: that the VM runs once after the liar's
  fence, and has its writes once adopted. It shows a double run with the earlier programs. **But its first check cannot fail**: with three hosts,
  one frozen and one fenced, the voters hold the VM anyway. With `--hosts 5` the earlier programs fail at that check, and the present ones pass both.
  It should be run with five hosts as well.
- `cut-off-controller-answers-from-the-past`. Only its setup changed, and had to: without `--name-is-new` the creation now waits. The verdict is the same.
  Its bug was fixed before these changes, so it passes with the programs from just before them. The build of 0e7fac4 has no such flag, and with the
  flag left out it shows the bug there.
- `old-list-locks-the-operators-out`. Stricter. It keeps the old order of hosts, adds the other and a thief, and waits for the list where it
  used to sleep. It shows its bug with the earlier programs.
- `trial.cc`. It now demands that voters are chosen before spare hosts leave, which a creation needs under the new rule. A spare with slots that was called back
  for its vote no longer leaves again, which would have broken the trial's own premise that absent hosts are empty. No check or limit changed. It no longer
  tries hosts that leave while the first voters are being chosen.
- `store_mistake_trial.cc`. An adopted VM is excused from progress only while an absent host lists it and it is migrating, or it is down and an absent host is unheard or lists it.
  That is the new rule, and is judged from the store's entries and the world's hosts. The liar is fenced before a move only if it lists that VM. No check of safety changed.
  The same range lets the simulator draw containers that it used to avoid, which is stricter. 1,500 such seeds pass.
- The mutant `any_attempt_prevents_an_adoption`. The edit and the expected failure are the same, and the 1,500 seeds begin with the old 300. It is caught by
  23 of them at 07c4338, and by 28 at 56b6c38, where the sound program fails on none. The first 300 have 2 and 5 of those, so the old number would pass at both, and the new one hides no
  failure there. At that rate 300 seeds would miss it after about one change in a hundred, so more are right.

## Since

Each find has its file in [bugs](../bugs), but for `upgrade-forgets-a-lift`: the marks' earlier key was in no version that was released.
The script of the host that was taken over now runs with five hosts too.
