# A failure beside a guest cut its power

**How it showed.** It was found by reading [what ends a guest's process](../what-ends-a-guests-process.md). `vm stop` on a QEMU that hangs
pressed the button every 3 s until the monitor's socket was full. A migration of a guest whose QEMU or `baton-qemu` had no free descriptor
ended in the same way.

**Cause.** Any exception ends `baton-qemu`, and QEMU with it.

**Fix.** The button is pressed only while QEMU owes no answer. A refused `getfd`, or a system error in starting the streams, ends only the
attempt.

**Test.** `RealGuest.ThePowerButtonNeverCutsThePowerOfAQemuThatHangs` and `RealGuest.AShortageOfDescriptorsEndsOnlyTheAttempt`.
