# An erasure that was older than the log could go bad unnoticed

A review of [the check against the log](slightly-wrong-index-skips-a-write.md) found it. A member that was sent a snapshot has no log
from before. When one bit turned the key of an earlier erasure into another key that exists, that member founded the store, and the
wrong key was gone.

Each check of a running member's database, the one when it has joined too, now saves a hash of each erasure in the file `erasures`. Every
later check compares.

The script shows it, and so does `ReplayTest.AnErasureThatTheLogLacksIsComparedWithTheLastCheck`.

Cost: a small file is written and synced at each check, every 10 s.

What is left: the leader's record goes bad while it runs, and a member is sent its snapshot before its next check. Or it goes bad before
any check has seen it, and a member is sent it before it is compacted. The joiner has nothing to compare with. It could ask the leader,
whose index in memory is right, whether each key was absent at that revision. That has not been built.
