# After two renames, the middle name kept a phantom copy

**How it showed.** A host was given a mistyped name, and was renamed again, or back, before its VM was adopted. The mistyped name listed an unrecorded copy for good,
and could not be removed. An independent test of 0.2.0 saw it once.

**Cause.** Only a name's agent took copies off its list, and that name had no agent any more.

**Fix.** The planner empties the list of an unreachable host whose machine is up under another name (`Janitor::sweep_former_names`). It waits for that name's list if a copy has no record,
since an independent test showed that a name which comes back is up before it has listed (`rename-back-gives-a-name-twice`).
This also mends the lists that 0.2.0 left.

**Open.** A machine that rebooted between the two names still needs a fence of the middle one (`rebooted-middle-name-keeps-a-phantom-copy`). `Machines::latest_name_of` finds that name
itself by its locks, and never tries the network card. No fix was tried.

**Tests.** `undone-rename-leaves-phantom-copies`, and `test_a_mistyped_name_keeps_no_copy_once_it_is_corrected`, in `tests/incidents/test_hosts_are_retired_and_renamed.py`.
