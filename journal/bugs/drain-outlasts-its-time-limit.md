# A drain outlasted its time limit

**How it showed.** A drain with a limit of 3 s waited a day for another's queued migration. Found by an independent test of rollouts.

**Cause.** The limit blocked only idle VMs. The drain still waited for every migration, arrival and deletion on its hosts.

**Fix.** Past its limit it waits only for its own cancelled migrations, and for 3 s at most. It then ends as incomplete, with every VM that
is left among its blockers. One that still moves is counted afterwards.
It does still wait for an arrival to be turned back or to land, since no VM may come to a host whose drain has run its course.

**Test.** The script of this name, and the tests of the time limit in `tests/control/short_room_test.cc`.
