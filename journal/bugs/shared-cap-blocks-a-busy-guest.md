# A shared cap blocked a busy guest

Found by an independent test of the core, in plain use.

**How it showed.** In a capped drain of two hosts, the one with a single busy guest got a twentieth of the cap. The guest failed as `stalled` and was blocked, though it moves in 1.5 s with the whole cap.

**Cause.** [The last try](drains-cap-starves-a-vm-on-its-emptier-host.md) was given only after missed deadlines. A stall is the same lack of bandwidth, reported sooner.

**Fix.** A stall under a shared cap earns the last try too.

**Cost.** In such a drain a true livelock is tried, and so throttled, twice instead of once.

**Test.** The script of this name.
