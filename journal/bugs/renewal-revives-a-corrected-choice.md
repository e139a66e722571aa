# Open: a rollback can bring back a mistaken adoption that had been corrected

**How it shows.** After a restore, an operator adopts a paused copy while the VM runs on a host that the backup lacks. That word is false. With
all voters away, they correct it by adopting the running copy. The store then goes back to between the two, while the running copy's host is away. The
paused copy resumes, and the VM runs twice. A tester of the fix below found it.

**Cause.** [A fix](restarted-controller-drops-an-adoption.md) renews a choice in a later timeline. No voter saw the correction, so none shows the
rollback. Before that fix, the VM was left as missing.

**Not fixed.** The fix stays: the bug that it ended lost a confirmed write after a true word and one restart of a controller. To refuse the
correction would leave the false choice standing. To answer it only once a majority of voters has it would do so for as long as they are away. Neither was built.

**Test.** The script of this name, which is expected to fail.
