# A paused controller made a sound host too late

**How it showed.** One controller of three was paused during a restore. Each call to it cost a host that the backup lacked 2 s,
and it registered after 4.6 s. By then its VM had been recovered elsewhere. A tester of the core found it.

**Cause.** [The wait](name-outruns-a-host-that-is-up.md) was 4 s, with no slack.

**Fix.** It is 7 s. A host that takes longer still counts as one that stays away, as [the limits](../../docs/limits.md) say:
nothing that can be reached knows of it.

**Test.** The script of this name.

**Cost.** In a store that was ever restored, new names and recoveries wait for up to 7 s after a controller starts.
