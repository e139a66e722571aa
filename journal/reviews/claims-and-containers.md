# Review of the fixes for claimed VMs and hidden containers

Of d830207, a7f0e62, a8c8056 and 69b0cf9, by someone who did not write them.

## The two tests that were changed

**`store_mistake_trial.cc`: the change is justified, but it is not as strict as it can be, and it hides one small bug.**
The old check was right for the old rule and wrong for the new one, whose wait is a recorded cost. Seed 870 is exactly that wait:
host-2 returns from a fence while host-6 has yet to report, and vm-8 resumes 0.3 s after host-6 is back. No limit, seed or workload
changed, and every seed later brings the awaited hosts back and demands that the VM runs. So a wait that outlasts its reason still fails.
But the excuse copies the product's formula, and reads the product's own fields. It therefore excuses a wait that those fields cause by
mistake, and there is one (`power-cut-forgets-that-a-run-held-a-vm`). It should note for itself which run last had the process.
Like the older excuses beside it, it also accepts any listed copy of that name, where the product counts only one from a first report that
may run. The file's opening comment, that only the VMs of a host that is away may wait, is out of date.

**`test_an_exact_copy_of_a_machine_…`: the old test was wrong, and the new one is as strict.** Its clone stands for another machine, which
cannot see this kernel's locks. Without the mask the clone is still refused and starts nothing, but for the locks, so the rule that the
test is about, "still connected", is never reached. With the mask that rule alone keeps it out, and both assertions are unchanged.
One caveat: a real clone would see its own lock in `/proc/locks`. The mask works only because an agent believes an empty list, which is
`sandbox-hides-a-containers-vm`. A fix for that must keep this test on its rule.

## Finds

Each showed in every run, and not with `--control`.

| Name | What happens |
| --- | --- |
| `sandbox-hides-a-containers-vm` | A VM runs twice, as docs/limits.md admits. It can be fixed: an agent that holds its lock and does not find it in `/proc/locks` knows that the list is false |
| `rebooted-host-starts-a-claimed-vm` | A VM runs twice, once blank, if a host that claimed it reboots with its disk while the real copy's agent is down. The fix chose this, so that a reboot needs no operator |
| `power-cut-forgets-that-a-run-held-a-vm` | A VM waits for an absent host after a plain reboot, because reporting it as stopped erases that the last run held it |
| `unreadable-locks-pass-for-a-process` | An agent that may not read `/proc/locks` is told of a process that does not exist, and given advice that cannot help |

## What held

On the real programs, once each:

- With a reinstalled liar waiting, the VM ran once through restarts of the real copy's agent (also with an empty disk, and before its
  first report), of the controller and of the store; a drain, a migration, both kinds of `vm recover`, a second fence and a second
  restore. Each time the real copy served its data in the end.
- After an ordinary restore with a host away, the VM resumed after a reboot, one without the run directory, and a power cut of the site.
  After a wiped disk it waited, said why, and resumed once the absent host was fenced.
- Honest agents got in after a restore, with their VM running and after a reboot: in a user namespace, a mount namespace, and neither.
- An agent in a time namespace was upgraded from a version without the container check, and got in.
- Fourteen cases of `test_two_agents_one_name.py` passed, and so did `--store-mistakes 1500` from seed 700001.

## Leads, not tried

- Any account, in any container, can lengthen `/proc/locks`. An agent reads all of it six times, with no bound like that on its own files.
- A host's lock id may change after a backup, by way of a store that has no record of it. The search would then be for the wrong bytes.
- If the real copy is paused in a handover when a liar claims the VM, it is no rival. The blank VM may start, and the advice is to end the real one.
- `vm recover` answers "is not waiting to be recovered" for a VM that waits for a host's report. It could give the reason.
