# A new cap was ignored until the next heartbeat

**How it showed.** A migration that began just after a cap was set sent up to 48 times the cap over 3 s. Audit seed
73104 first showed it.

**Cause.** An attempt was pushed to its host at once, and a cap only with the next heartbeat.

**Fix.** A host that has a cap is told of it ahead of each attempt, and as it attaches. Hosts that are sending are told
as soon as a cap changes.

**Tests.** `new-cap-is-ignored.py`; `AllocatorTest.ANewCapReachesASenderAtOnceAndAnyOtherHostAheadOfItsAttempt`.

**Cost.** One more message for each attempt of a capped host.
