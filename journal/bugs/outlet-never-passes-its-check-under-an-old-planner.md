# An outlet never passed its check under an old planner

**How it showed.** During an upgrade, `baton fencing devices` through a new controller waited in vain, though the old planner had checked the outlet.
Found by an independent test of the fix for [a retired host's outlet](retired-host-rejoins-with-its-old-outlet.md), which had caused it.

**Cause.** Only a new planner stored the run for which a check holds.

**Fix.** The call that gives the devices stores it too. No check can then be from an earlier run.

**Test.** The script of this name.
