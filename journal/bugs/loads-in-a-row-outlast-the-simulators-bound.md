# Nine loads in a row outlasted the simulator's bound, and cost their guest 2.3 s

**How it showed.** In simulator seed 94011898 of 0e7fac4, an easy VM was unfinished after 6 s.

**Cause.** Its devices regrew as each acknowledgment travelled and as two pauses began, which forced nine loads of 0.5 s in a row.
Each also needs a round trip of 50 ms to arrive and be answered. No service can overlap them, but the checker allows only a second
beside the loads. The real bug was that the guest was throttled in vain for 2.3 s meanwhile.

**Fix.** The guest's allowance has since ended that. The checker's bound is unchanged, so a rare seed can still trip it.
Seed 915001375 of b231a76 did. Three regrowths of two devices, three of the third and two undone pauses forced nine loads of 562 ms in a row. The VM
had moved after 6.3 s, in the millisecond before the checker looked.

**Tests.** `Allowance.HoldsThroughLoadsThatFollowOneAnotherOnALongPath` plays those nine loads. It holds the guest to its second,
and the migration to two round trips for each load.
