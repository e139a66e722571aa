# A container took the name of a host that had rebooted

A host rebooted after a backup, and the store was restored. A second agent then started on that machine, in a container with user and
time namespaces of its own. It got in, the host's VM was listed as missing, and `vm recover` ran it twice. The simulator found it, and
had been told to avoid it.

The store had the earlier boot, so the agent took the reboot for proof that the last run had ended. It looked for the locks of a later
run too, but no such container can see those.

An agent now says whether it has a time namespace of its own, since all that do not can see each other's locks. (In a kernel without
time namespaces, the user namespace counts.) One that has takes over from a run outside only after a fence. If the last run was inside,
 a reboot is proof only if the host has reported in this generation, and the agent has a position, which would show a lost run.

The reproduction `container-takes-a-rebooted-hosts-name` shows it, and so does
`ARebootIsNoProofWhereAContainerCouldHideARunThatTheStoreHasLost`. The simulator now draws such clones whatever the store has lost.

**Cost.** Such a host needs a fence when it first enters the container, and after a reboot that comes with an empty disk or a restore.

This left [two other ways to hide a VM](restore-hides-a-containers-vm.md), and [locked out upgraded agents](upgrade-locks-a-container-out.md).
Those are fixed.
