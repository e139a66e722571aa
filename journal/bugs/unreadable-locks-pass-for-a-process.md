# An agent that could not read /proc/locks was told of a process that did not exist

**How it showed.** After a restore it was refused, with advice that could not help. A tester of the fixes to claims and
containers found it.

**Cause.** An unreadable list counted as one process.

**Fix.** It is treated as [an empty one](sandbox-hides-a-containers-vm.md), and the refusal says so and asks for a fence.

**Test.** The script of this name.
