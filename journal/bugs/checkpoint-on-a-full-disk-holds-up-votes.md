# A checkpoint on a full disk held up its host's votes

**How it showed.** Two disks of three could take no new file, had no `.locks`, and each had an unfinished checkpoint that could
be written again. No VM could move. A review of that fix found it.

**Cause.** [A fix](full-disk-has-no-room-for-the-locks.md) locks the whole folder on such a disk, and a checkpoint held that
lock for as long as it took.

**Fix.** A checkpoint fails instead of taking it.

**Test.** The script of this name.
