# A store that came and went held up every new name

**How it showed.** In a cluster that had once been restored, a controller restarted while its store was away for 2 s in every 3.
No VM could be created. A review of that fix found it.

**Cause.** [A fix](paused-store-uses-up-the-wait-for-hosts.md) had left out the first second after each break, so those spells
added up to nothing.

**Fix.** Only a quarter of a second is left out, which covers the time for which a controller hangs up. The whole wait is 7 s as
before.

**Test.** The script of this name.
