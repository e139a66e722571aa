# `baton drain` exited with 0 for a name that had been removed

**How it showed.** A host was renamed, and its old name removed. A drain of that name succeeded at once, though the machine ran
a VM. A tester of the clients found it.

**Cause.** [An earlier fix](removed-host-fails-its-drain.md) excused every removed host, fenced or not.

**Fix.** Only one that was fenced is excused.

**Test.** The script of this name.

**Cost.** A new field in `Drain`. The command exits with 1 if an emptied host is removed, with no fence, before the drain is
over.
