# With one controller dead, a slow call never succeeded

**How it showed.** Over a path with a round trip of 1.2 s, no command got an answer while the other controller was dead. A
tester of the fixes to pauses and revocations found it.

**Cause.** A try got more than 2 s only after a round whose last try had run out of time, and a dead controller refuses at once.

**Fix.** Any try of the round counts.

**Test.** The script of this name.
