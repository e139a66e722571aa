# The default deadline did not follow the first copy

**How it showed.** A host that had just moved a VM at full speed was given a cap. Its next migration failed at 120 s, at 87%. An independent test of the core found it.
One of real guests found the opposite: the deadline of a livelocked VM that was mostly zero pages doubled again and again.

**Cause.** The planner extended only an attempt that was not armed, and this one was armed at once on the old rate. And it took the first copy to be over
once the migration had sent as many bytes as the VM has. Zero pages are never sent, and an earlier attempt's bytes counted against a later one.

**Fix.** The source reports how long its attempt has been at its first copy, and the planner goes by that in every state. Attempts that keep failing get no more time
after three copies in all. For an older agent it still goes by the bytes.

**Tests.** The script of this name, `DefaultDeadlineTest.FollowsAnAttemptThatIsArmed`, `FollowsALaterAttemptThoughAnEarlierOneSentEverything`, and
`DefaultDeadline.IsNotExtendedForZeroPagesThatAreNeverSent`.
