# A paused source resumed its VM after a rollback

A source stalled just after it had given a VM up, and the store's disk was copied then. The VM moved on to a third host.
The store came back on the copy while most hosts were away, and the first destination was truly fenced. The source
resumed its paused copy, and the VM ran twice.

[The fix that lets a run restart its own VM](vm-stays-down-for-other-hosts.md) caused it. It took it that a source would
show any lost migration. But a source need hear nothing after it has armed the attempt.

An attempt now records its timeline. If an armed one from an earlier timeline is refused, or its destination is fenced,
while a majority is awaited, then its source waits for that majority too.

The reproduction `paused-source-resumes-after-a-rollback` shows it, and so do the tests of `ArmedAttemptTest`.

A VM whose handover fails across a controller's start can stay paused until a majority have attached, or an operator
recovers it. A record and an attempt each have one more field.
