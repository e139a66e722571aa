# A dead destination kept a real guest paused until its fence

**How it showed.** In the lab, a guest whose destination died in the handover stayed paused for 49 and 60 s. It was documented as a wait that cannot be avoided. A review of the known issues doubted that.

**Cause.** The source took the next claim only once the record said that the destination had refused, though the claim alone decides.

**Fix.** [The source takes it after 6 s](../taking-the-claim-back.md), and closes the record.

**Test.** `tests/qemu/test_dead_destination.py`, `GuestWithASilentDestination`, `GuestWhoseSourceTookTheClaim` and `tests/spin/take_back.pml`.
