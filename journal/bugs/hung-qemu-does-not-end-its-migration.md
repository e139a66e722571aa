# A QEMU that hung did not end its migration

**How it showed.** A destination's was not noticed. A source's ended one attempt, and the next waited until the deadline. An independent
test of real guests found it.

**Cause.** `baton-qemu` answered pings itself, and a source looked for silence only while it had a stream.

**Fix.** A ping goes through QEMU, and `Machine` has the limit. An attempt that begins on a QEMU which is still silent ends the migration as
a hung device does. A first fix called that trouble worth retrying, and made 54 attempts in 100 s.

**Test.** The script of this name, and `RealGuest.AQemuThatHangsEndsOneAttemptAndThenCountsAsAHungDevice`.

**Elsewhere.** A source's events waited for its guest to resume, so a QEMU that hung in a pause was never reported, to that agent or the next. They now wait
only until the same limit (`RealGuest.AQemuThatHangsInAPauseEndsTheAttemptAndIsStillFoundByTheNextAgent`).
