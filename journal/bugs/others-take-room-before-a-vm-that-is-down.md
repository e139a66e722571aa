# Others took room before a VM that was down

**How it showed.** Each host that came back from maintenance was filled with the next host's VMs, while a fenced host's VM stayed down. Found by an independent test of rollouts. Reading found the same race with creations and drains, and that no room was made for a VM whose start had failed.

**Cause.** Such a VM looked for room four times a second. Everything else took room the moment that it appeared.

**Fix.** Every controller keeps room for the VMs that are down before it gives any away (`recovery_room.h`). That covers room which is on its way or can be made. Refusing all placements while a VM is down would be simpler, but one VM that fits nowhere would then stop the fleet. Room is also made after a failed start, until three hosts have failed, so that a broken VM disturbs few guests.

**Test.** `rollout-keeps-a-fenced-hosts-vm-down`, and `PromisedRoomTest`.
