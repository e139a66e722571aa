# An erasure that was older than the log could go bad unnoticed

A review of [the check against the log](slightly-wrong-index-skips-a-write.md) found it. A member that was sent a snapshot has no log
from before. When one bit turned the key of an earlier erasure into another key that exists, that member founded the store, and the
wrong key was gone.

Each check of a running member's database, the one when it has joined too, now saves a hash of each erasure in the file `erasures`. Every
later check compares.

The script shows it, and so does `ReplayTest.AnErasureThatTheLogLacksIsComparedWithTheLastCheck`.

Cost: a small file is written and synced at each check, every 10 s.

**A joiner could still copy it.** The leader's record went bad while it ran, and a member was sent its snapshot before any check had noticed.
The joiner had nothing to compare with. But a running etcd answers from an index in memory, which is right. So a joiner now compares its
keys and their revisions with those of a member that serves. If none agrees, it marks its copy as damaged and starts over, until the leader has
noticed or has compacted the record away. `joiner-copies-a-bad-erasure` shows it.

If the power fails before the comparison, the leader's own check finds the damage. While any member is damaged, a copy that was sent and never
compared counts as damaged too. `unchecked-copy-founds-the-store` shows it, and so does
`MemberRules.ACopyThatMayHaveComeFromADamagedMemberDoesNotFoundTheStore`.

Cost: a joiner lists every key twice. After such a power cut, the store waits for `--accept-data-loss` if the third member's log is behind both.

What is left: nothing shows the damage if the power fails before the comparison and the leader's disk is lost as well.
