# Open: a controller that pauses as it sends a new host back can let a VM run twice

**How it showed.** Another controller of the three was silent too. The agent waited 2 s for the one and 4 s for the other, and
its VM's name was given out meanwhile. A review of that fix found it.

**Cause.** An agent with no run waits twice as long after each timeout, and [the
fix](two-silent-controllers-delay-a-new-host.md) had counted on 2 s for each controller.

**Tried.** An agent that was sent back now tries each controller once before it waits longer. That is kept, but is not enough: the script
still showed the bug in one cluster of five, on a busy machine. The agent can lose 2 s four times: on the silent controller before it is sent back,
on each of the two afterwards, and probably on a redirect to the paused one. The wait is 7 s. Left to try: no redirect for a host that has no
record, and a longer wait. Any wait has an end, and a host that comes later counts as one that stays away.

**Test.** The script of this name, which is expected to fail. It tries three clusters, since its finder's twenty outlast a script's five minutes.
