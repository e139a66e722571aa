# A controller that paused as it sent a new host back let a VM run twice

**How it showed.** Another controller of the three was silent too. The agent waited 2 s for the one and 4 s for the other, and
its VM's name was given out meanwhile. A review of that fix found it.

**Cause.** An agent with no run waits twice as long after each timeout, and [the
fix](two-silent-controllers-delay-a-new-host.md) had counted on 2 s for each controller.

**Fix.** An agent that was sent back tries each controller once before it waits longer.

**Test.** The script of this name.
