# A paused store used up the wait for hosts that the backup lacks

**How it showed.** The store was paused for 5 s just after a restore. A name was then given out, or a recovery accepted, before
a sound host that had joined since the backup could register. The VM ran twice. A tester of the core found it.

**Cause.** [That wait](name-outruns-a-host-that-is-up.md) ran on while no host could be let in.

**Fix.** A controller adds up the time for which hosts could have been let in, and measures their silence by that. It leaves out
its own pauses, the store's, and a moment after each. The wait for revocations that only hosts know of goes by the same
clock.

**Test.** The script of this name. It repeats the command until that is accepted, or refused with the host up, so a longer wait
alone cannot pass it.
