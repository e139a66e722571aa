# Beside a tenant's queue, one lost pause could strand a busy guest

**How it shows.** In the simulator's seed 915012647, at b231a76, an easy VM that migrates alone is unfinished after 6 s with no fault. Its budget is 150 ms,
its link carries 6 MB/s, and a tenant keeps a queue of up to 50 ms on the way back. It takes reservations and leaves them unused.

**Cause.** Its first pause is undone. After that, what more rounds could remove counts double in a prediction. Its guest rewrites 156 KiB, which adds 25 ms to a
prediction of 98 to 108, and only 120 may be used. While throttled it gets two turns to pause, and gives both back. Then it has lost all the time that it may. Its reservations are of no use,
since the tenant's queue is not theirs to empty.

**Not tried.** To drop the caution would bring back pauses that are undone again and again. In the test, 10 moves of 60 failed, most as `stalled`.
The VM runs on, and nothing is lost.

**Fix.** All 60 move with [the transport that leaves congestion to the kernel](../leaving-congestion-to-the-kernel.md); we did not trace which part does it. The caution
is still there, so a tighter budget can still strand a guest.

**It came back.** Those 60 passed by luck: of 30 other sets of seeds, 19 had a move that failed. The queue on the way back was counted twice in the prediction, and as growing in the
grant's way. With that corrected, 9 sets of the 30 had one. In each, the source had kept too much in reserve for the grant, undone a pause, and then spent the guest's whole allowance.

| Change | Sets of 60 moves with a failure, of 40 |
| --- | --- |
| None | 10 |
| The prediction is no longer doubled once the throttle is spent | 10 |
| A pause that keeps its link discounts the wait of its last ping behind its own bytes | 5 |
| Both | 3 |
| **Both, and it discounts that wait from all the pause's pings, down to the round trip before it (kept)** | 1 |
| Both, and the reserve leaves out the queue on the way back | 1 |

The last would guard the budget with an estimate that lags. The tenant's standing queue is also taken for distance, which none of these mends.

**The seed that still failed,** 54, passed in 0.2.0. Its guest is throttled for all the 800 ms that it may be, mostly while its pause fits and it waits for its turn. A pause of 91 ms is then undone, and the 109 ms that are left
are too few for another. Beginning no optional round while a throttled guest waits for its turn mends that seed. But 2 of 16,000 seeds fail with that change and 2 without, so it only moves the luck, and was not kept.

**A whole budget for an undone pause,** kept from throttling in place of a third of one, was expected to end this kind. It does not:

| Kept for an undone pause | Moves of 6 s or more, in seeds 1 to 12,000 | In 1 to 28,000 |
| --- | --- | --- |
| **A third of a budget (kept)** | 2 | 8 |
| A whole one | 6 | Not run |
| A whole one, until a pause has been lost | 2 | 8 |

In the four seeds that we traced, a pause overruns, and the next attempt must throttle the guest all over again. Less throttling only makes that worse.
Seed 54 passes in every row, so by luck: other changes have moved its timing. What is left to try is to keep the attempt, and its throttle, through a pause that overruns after stop-copy.

**Tests.** `Starvation.ABusyGuestMovesBesideATenantsQueueThoughItHasLostAPause` must pass with seeds 1 to 60. `EverySuchGuestMoves` goes on to further seeds, and is expected to fail.
`AtMostOneSuchGuestInThreeHundredIsRefused` keeps the bug from growing.
