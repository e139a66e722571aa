# An upgrade locked out an agent in a container

An agent that had always run in a time namespace was upgraded in place. It was refused for good, and asked for a fence of a host that was on.
A review of [the fix](container-takes-a-rebooted-hosts-name.md) that caused it found it.

An older agent does not say whether it is in such a container, and that was read as "outside". So the new one seemed to be entering it.

The field is now optional, and only a run that said it was outside calls for the fence. After any other the locks decide, as they did before,
and [those now show across containers](restore-hides-a-containers-vm.md).

`AnAgentInAContainerTakesOverFromAnOlderVersionOnceItsLocksAreFree` shows it. The fix costs nothing.
