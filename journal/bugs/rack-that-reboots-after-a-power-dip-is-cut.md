# A rack that rebooted after a dip of its power was cut

**How it showed.** Four hosts lost power for ten seconds, and booted slowly. One was cut when all four had read "on" for 25 s. Found by an independent test of fencing.

**Cause.** A reading of "off" was not renewed until its host was due, and kept that host out of the count for `partition` at any age.
A reading was also dated from its slowest answer, so a fence could rest on one that was 25 s old.

**Fix.** Hosts that are off are read like the others, and again before any cut. A host whose power has come back gets time to boot.
A reading is dated from its start. [The rule](../what-cuts-power.md) has the options.

**Test.** The script of this name, and the tests of power that comes back in `tests/simulator/fencing/evidence_test.cc`.

**Cost.** A cut waits for one more reading of every host that is off and not yet fenced. A device that takes over 3 s is read once more.
