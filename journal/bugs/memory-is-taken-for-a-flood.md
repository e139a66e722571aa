# A VM's memory was taken for a flood of initial state

**How it showed.** The simulator found it, in seed 540026428 at 2fde8de. Under a rack's cap, an easy VM sent nothing for 2.4 s while two
later VMs sent all of theirs, and it outlasted the bound on progress.

**Cause.** An attempt goes last if it sends its initial state four times over without catching up. All its bytes counted, though state
that can regrow is kept waiting on purpose until most of the memory has gone. So any such VM with much memory and little device state
went last just before its end, for as long as others had something to send.

**Fix.** Only initial state counts. With that change from 24 s on, the seed takes the same course until then, and passes.

**Tests.** `Outflow.MemoryThatGoesAheadOfInitialStateIsNoFlood` and `Starvation.AVmWithLittleDeviceStateKeepsItsPlaceAheadOfLaterVms`.
