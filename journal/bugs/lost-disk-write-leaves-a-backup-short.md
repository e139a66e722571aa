# A backup lacked confirmed writes, after a disk lost one page's write

**How it showed.** One member's newest page kept what it had held before, which was an older version of the same page. A backup
from that member exited with 0, and lacked the last writes. A review of the store's fixes found it.

**Cause.** The file was well formed, and nothing compared it with the revision that the member had just confirmed.

**Fix.** A snapshot must have a record of every revision from the last compaction to that one, or beyond. Otherwise the next
member is asked.

**Test.** The script of this name.

**What is left.** See [the same fault in a member that serves](lost-disk-write-spreads-to-every-member.md).
