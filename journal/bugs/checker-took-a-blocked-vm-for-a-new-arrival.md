# The simulator's checker took a blocked VM for a new arrival

Seed 450000462, on 07c4338, failed with "has come to a host that a drain has emptied". That drain had ended incomplete, and listed the
VM as blocked on that host, which could not start it. An operator's migration then failed to start it elsewhere, and so
[left it where it was](failed-migration-moves-the-vm.md). The host was never called empty, or safe.

The checker now allows just that: a return to the host that the record names for it, of a VM which that drain lists as blocked.
