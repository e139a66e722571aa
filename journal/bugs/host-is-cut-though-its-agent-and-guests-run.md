# A host was cut though its agent and guests ran

**How it showed.** A host had lost its controllers, and then its `baton-beat` was killed. Its power was cut under a running guest. Found by an independent test of fencing.

**Cause.** Only a controller's heartbeat started `baton-beat`, so nothing did when the beat was needed. One that outlived its agent also kept that agent's mounts for good.

**Fix.** The agent looks every second, and carries on from the last agent's orders. A VM that has no agent does the same. Each agent starts a `baton-beat` of its own.

**Test.** The script of this name, and `tests/fencing/test_signs_of_life.py`.

**Cost.** A VM with no agent wakes once a second.
