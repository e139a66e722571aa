# A frozen process on the destination was never noticed

**How it showed.** The migration stood still until its deadline, beside an idle host, and then gave a false reason.

**Cause.** Loads have no time limit, rightly, and nothing else was asked of the destination's process.

**Fix.** The agent pings a process that has gone quiet, and the process answers even while its devices load. With no answer for
a sixth of the deadline (5 to 30 s), the copy is dropped and the migration tries again. Looks are counted and not time, so a
host that stood still as a whole is not blamed.

**Tests.** The script; `DestinationTest.DropsACopyWhoseProcessDoesNotAnswerForASixthOfTheDeadline` and the two after it.

**Cost.** A new command and event. A process that is kept from running for that long loses its attempt.
