# A copy that lacked its newest writes founded the store

**How it showed.** A tester of the store found it. The leader's disk lost the write of its newest page, and a joiner was sent that database. The power failed
before the joiner had compared it, and the leader's disk did not come back. The third disk had the write, but bore the copy out. The copy founded the store,
and the sound one was deleted.

**Cause.** Waiting members compared their databases only at the newest revision that both had. [The earlier fix](lost-newest-page-is-copied-by-a-joiner.md) asked how
far a copy should reach only of members that serve. And a disk whose database lagged its log could not show a write that only its log had.

**Fix.** A report has the disk's newest revision, and an entry by which that was made. An entry makes one revision at most, so a disk that is more revisions ahead
than entries contradicts the copy. And each disk is compared as it will be once it has taken in the committed part of its log. The store then waits, since only one
sound disk is left, and `--accept-data-loss` starts it from that one.

**Test.** The script of this name, also with `--lagging` and `--no-disk-is-lost`; `MemberRules.ACopyIsShortIf…` and `ReplayTest.ADatabaseThatLagsItsLog…`.

**What it left.** A disk could not show a write that it did not know to be committed: [a later fix](short-copy-passes-a-disk-that-missed-the-commit.md) is for that.

**Cost.** Two fields in a report, which an older member leaves out.
