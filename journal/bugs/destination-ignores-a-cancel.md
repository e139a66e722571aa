# A VM could move long after its migration was cancelled

**How it showed.** By reading: a source that had armed its attempt, and was then cut off from its controller, never heard of the
cancel.

**Cause.** Only the source looked at it, and only the two hosts can close an armed attempt.

**Fix.** The destination obeys it too, until it has said that it is prepared. After that the pause is within a budget of its
end, and a refusal would only lengthen it.

**Tests.** `DestinationTest.ObeysACancelThatItsSourceMayNotHaveHeard` and the test after it.

**Cost.** None. If neither host can hear a controller, the VM can still move, and the migration then says so.
