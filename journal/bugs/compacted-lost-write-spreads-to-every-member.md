# A lost write that had been compacted spread to every member

**How it showed.** A review of [an earlier fix](lost-disk-write-spreads-to-every-member.md) read it from the code, and it then showed on real processes. The
leader's disk lost the write of a page whose revisions were compacted. A follower restarted, the leader's etcd died of the missing record, and its disk
founded the store without a confirmed key. A store of one made a backup without the key and exited with 0, and after a restart served without it.

**Cause.** Checks looked for a gap in the revisions, and a compaction leaves gaps. etcd's index still knew the key, but died with etcd.

**Fix.** Every 10 s a member notes on disk how many keys that index has, and at which revision. Every reading of the database must find as many
at that revision, and no gap after it. A backup asks for a count of its own. If the history was compacted beyond the count, as it is when only
the supervisor is paused, one disk that differs is enough to pass that copy over, unless another agrees.

To hold compactions back until a check has covered them would not have done: the page cache can hide a lost write from that check.

**What is left.** A store of one has no other disk to ask if its supervisor is paused for over 20 s, and its etcd dies in that time. No check can then
find the loss, since nothing remembers the key, and to refuse every such disk would keep sound stores down. `paused-store-of-one-misses-a-lost-write` shows it,
and is expected to fail. And a count, like any checksum, misses damage that takes one key away and brings another back.

**Test.** The script of this name, `compacted-lost-write-leaves-a-store-of-one-short`, `ReplayTest.ACountOfKeysMustHold…` and
`MemberRules.ACopyThatHasOutrunItsCount…`.

**Cost.** A new file, `key-count`, which an older version ignores. A count of 300,000 keys takes 0.2 s, in which that member applies no write, so a large
store is counted in slices of a few milliseconds. A member's first count is not, and nor is a backup's.

**Later.** What was left open here was ended by [a rule](../the-supervisor-does-all-upkeep.md).
