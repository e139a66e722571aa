# A VM that waited for its devices held its host's reservation

**How it showed.** The simulator found it, in seed 540018157 at 2fde8de. Beside a long queue an easy VM took over 6 s. For 3 s of that, a neighbour
held the host's one reservation. With more such neighbours it waited for each in turn, and was still waiting after 30 s.

**Cause.** An attempt whose pause does not fit reserves an idle link if round trips are a large part of its budget. It did so even while its devices alone needed
twice the budget to load what was left. While it waited in line it could send nothing, so that grew.

**Fix.** It asks only once its devices' part would fit. With that from 19.3 s on, the seed's VM moves 2 s sooner. Such neighbours gain too: of 648 beside a tenant,
517 moved within 30 s, against 455.

**Tried first.** Giving the reservation to the attempt that has had the fewest changed little: 9 of the test's 144 moves took over 6 s, as before.

**What is left.** Two of the 144 took 6.6 and 6.8 s on the code of that day. Their budget is 150 ms and the queue up to 90, where a VM can take 4 s by itself, so the test allows 12 s.

**Test.** `Starvation.AVmDoesNotWaitWhileOthersHoldTheReservationInVain`.
