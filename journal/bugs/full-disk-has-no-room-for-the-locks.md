# After an upgrade, a full disk voted no more

**How it showed.** The disks of two hosts of three could take no new file, and no VM could move. A review of that fix found it.

**Cause.** [A fix](agent-cannot-end-on-a-frozen-disk.md) had every write need the new file `.locks`.

**Fix.** Where there is no room for that file, the folder itself is locked. Those who use the file hold a shared lock on the
folder, so the two ways keep each other out.

**Test.** The script of this name.
