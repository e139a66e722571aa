# After two renames, the middle name kept a phantom copy

**How it showed.** A host was given a mistyped name, and was renamed again, or back, before its VM was adopted. The mistyped name listed an unrecorded copy for good,
and could not be removed. An independent test of 0.2.0 saw it once.

**Cause.** Only a name's agent took copies off its list, and that name had no agent any more.

**Fix.** The planner empties the list of an unreachable host whose machine is up under another name (`Janitor::sweep_former_names`). It waits for that name's list if a copy has no record,
since an independent test showed that a name which comes back is up before it has listed (`rename-back-gives-a-name-twice`).
This also mends the lists that 0.2.0 left.

That missed a machine which rebooted between the two names (`rebooted-middle-name-keeps-a-phantom-copy`): the search found the middle name itself by its locks, and
never tried the network card. `Machines::present_name_of` goes on until it finds a name that is up. A clone that is mistaken for the machine can only empty the list until its host
attaches again, and claims still keep its VMs from starting elsewhere.

**What is left.** A VM that died in that reboot can now be recovered, but its claim waits for a fence of the name that it last ran under, as after any rename across a reboot.
Its note gives the command. Under two names, only a network card would say that the claim's machine has rebooted, and a clone would then run the VM twice.

**Tests.** `undone-rename-leaves-phantom-copies`, the scripts above, and `test_a_mistyped_name_keeps_no_copy_once_it_is_corrected`, in `tests/incidents/test_hosts_are_retired_and_renamed.py`.
