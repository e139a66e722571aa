# A restart ended a VM that could not start again

**How it showed.** Independent tests of fencing and of the promises found that `vm restart --elsewhere` left a VM down when most voters were away,
or when its host's mount was read-only. A crash on a cordoned host also left it down without voters. Reading found more: a destination whose mount had failed, two
restarts that counted on one slot, a guest that was shutting down, and a sound host that was `avoided` because a VM had left it.

**Cause.** The call asked only whether some host had room at that moment. The move was then recorded as a failed start, for the planner to act on.

**Fix.** The call, the power brake and the planner share `migrations/recovery.h`. The call also asks the owner, the voters and the destination afresh,
and books the room in the same write. The owner's request to recover then hands the VM straight to that host.

An independent test of this fix found that a guest whose kernel had been renamed was still ended, so the owner now looks for the images too. It also found that the call was refused,
with a false reason, for a host that a controller of 0.2.0 served. While one of those runs, silence is now no objection.

**Test.** `restart-ends-a-guest-whose-kernel-is-gone`, `restart-is-refused-while-one-controller-is-old`,
`restart-elsewhere-leaves-a-vm-down-without-voters`, the simulator's `RestartVm` tests, and `test_a_guest_that_is_shutting_down_is_not_restarted`.
