# A mutant was caught only by luck

**How it showed.** `adoption_overwrites_the_journal` went uncaught after a change to the controllers. A full run of the tests
found it.

**Cause.** The test ran 500 seeds, and about one in 700 shows that mutant: 7 of 5,000 did. Any change to an agent or a
controller draws the seeds anew, so the test passed half the time. The simulator adopts as many copies as before.

**Fix.** It runs up to 5,000 seeds, and stops at the first that fails, which must still be caught for the same reason. It thus
gives the checker more seeds than it did.

**Test.** That one.
