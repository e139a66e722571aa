# A VM stayed down for the sake of other hosts

One of two hosts was off, and the controller restarted. A VM's process then died on the other host, and was not started
again.

In a new timeline every start waited for a majority.

A run that has itself held the VM now needs none. The VM can have left it only by a migration, which its agent would
show as it attached, or by a false fence.

The reproduction `vm-stays-down-for-other-hosts` shows it, and so does
`ARunThatHasHeldItsVmNeedsNoMajorityToStartItAgain`.

The fix costs nothing. A host that has rebooted still waits, since it may have been fenced meanwhile.
