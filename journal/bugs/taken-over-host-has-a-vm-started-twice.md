# A host that was taken over had a VM started twice

During a restore, a lying host listed a blank copy of another's VM before that host attached, and then said that it
could not start it. Baton started the blank VM on an honest host, beside the real one.

A record followed the first running copy that any host listed.

It now follows a copy on another host only once the owner has said that it lacks the VM, or has been fenced. An adopted
VM that fails to start stays where it is while a host has yet to report, or lists a copy of it.

The reproduction `taken-over-host-has-a-vm-started-twice` shows it, and so does
`ACopyOnAnotherHostIsFollowedOnlyOnceTheOwnerHasReported`.

If a VM has left a host that is away after the restore, its guest's writes wait until that host returns or is fenced, or
an operator adopts the copy.
