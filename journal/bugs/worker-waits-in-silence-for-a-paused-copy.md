# A rollout waited in silence for a paused copy

**How it showed.** After a restore, a host kept a paused, unrecorded copy of a VM that had left it. A rollout's dry run passed, and its worker then waited for good and said nothing.
Found by an independent test of the operator's tools.

**Cause.** A drain finishes beside such a copy, but the host is not safe to reboot. The rollout took it for a host that was still emptying.

**Fix.** The rollout's dry run names the host. An emptied host that lists a copy counts as stuck, so the rollout and its worker give the command that ends the copy, and the worker gives up in time.

**Test.** The script of this name.
