# One lost write on one disk lost a VM on all three

**How it showed.** The leader's disk lost the last write of a page, which kept an older version of itself and lacked an entry of
a journal. No check noticed. A minute later a follower restarted, was sent that database, and found its copy damaged. The
leader's etcd died of the missing record, and its disk then founded the store. A review of the store's fixes found it.

**Cause.** The page was well formed, and nothing counted the records. Later, only one sound disk was left to contradict the
leader's, and it takes a majority.

**Fix.** Every check of a database requires each revision since the last compaction, and each write within one. So the leader
starts over at its next check, and copies a sound database.

**Test.** The script of this name.

**What it left.** A gap was not seen if it was compacted before any check: [a later fix](compacted-lost-write-spreads-to-every-member.md) is for that.
