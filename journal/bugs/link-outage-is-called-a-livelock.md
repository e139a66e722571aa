# An outage of the link was taken for a livelock

**How it showed.** A VM that moves in 2 s lost its path for 7 s. As soon as its transfer had resumed it failed as `stalled`, or was throttled in vain. An independent check of clients' records found it.

**Cause.** No word of a load can come in an outage. The source took that for a time without a gap, and for one very long load.

**Fix.** A load during which the destination was silent is not timed. After such a silence the gaps and the storm are watched afresh, and a throttle waits for eight cycles of regrowth.

**Cost.** A real livelock that meets an outage is reported later, perhaps only as `deadline`.

**Tests.** The script of this name, and `Throttle.AnOutageUntilHalfTimeIsNotTakenForAStorm`.
