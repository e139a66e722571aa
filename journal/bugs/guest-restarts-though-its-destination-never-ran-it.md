# A guest restarted though its destination never ran it

**How it showed.** The destination's host or `baton-qemu` died after the source had given up, and before the grant. The source dropped an
intact copy, and the guest lost its memory. It had been written down as a limit, and a review of the known failures counted it as a broken
promise 2.

**Cause.** Only the destination's processes knew whether the guest had run there.

**Fix.** The destination [claims before it runs](../claiming-before-running.md), so a source that takes that claim knows that it never did.

**Test.** `test_a_source_resumes_if_its_destinations_host_dies_before_it_runs_the_guest`, `ArrivingGuest.*`, `GivenUpGuest.*`,
`tests/spin/real_guest.pml`.

**Cost.** One claim in each pause of a real guest.
