# A host that was taken over sends on a VM that has left it (open)

After a restore, the host that the backup names [claims a VM that has left it](taken-over-host-claims-a-vm-that-has-left.md). The real
copy's host is away. An operator migrates the VM, or drains the liar, and the false copy then runs on an honest host beside the real one.
It showed while that other bug was being fixed.

Nothing that can be reached tells this from an honest host whose VM never left. So the only fix is that after a restore no VM migrates
until every host has reported or been fenced. We built that, as one condition less in `wait_for_rival_copies`, and its test passed. But
one absent host then stops every drain in the fleet. That breaks the promise that nothing else waits for such a host, which
`test_after_a_restore_vms_are_created_and_drained_without_the_hosts_that_are_away` checks. We took it out again.

After a restore, bring back or fence the hosts that are away before you move VMs off a host that you do not trust.

The reproduction of this name shows it, and is expected to fail.
