# A drain outlasted its time limit

**How it showed.** A drain with a limit of 3 s waited a day for another's queued migration. Found by an independent test of rollouts.

**Cause.** The limit blocked only idle VMs. The drain still waited for every migration, arrival and deletion on its hosts.

**Fix.** Past its limit it waits only for its own cancelled migrations, and for 3 s at most. It then ends as incomplete, with every VM that
is left among its blockers. One that still moves is counted afterwards.
It still waits for a VM that a restart is bringing to one of its hosts.

The simulator's checker forbade any arrival after a drain had ended as incomplete, and seed 96 of the rollouts then failed. Only a source can turn an
armed attempt back, so that rule and the time limit cannot both hold. The checker now allows an arrival by an attempt, if the drain was out of
time and lists that VM as a blocker. That change had an independent review.

**Test.** The script of this name, and the tests of the time limit in `tests/control/short_room_test.cc`.
