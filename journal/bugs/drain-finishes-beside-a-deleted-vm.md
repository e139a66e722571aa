# A drain finished while a deleted VM still ran on its host

`scripts/check-promises` found it with seed 370422. A host's agent had been killed, and its one VM was then deleted. The
host's drain became `FINISHED`, which says that every VM has left, and the VM ran on there until the agent returned. The
host was rightly not called safe to reboot.

A drain leaves out every VM that is being deleted (`Drainer::survey`), also one whose host has yet to end it.

It is open. A drain could count such a VM as remaining for as long as its record has an owner.

The script of this name shows it.
