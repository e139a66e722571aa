# VMs kept a real-time priority for seconds on a destination that had been frozen

The audit's rule `haste_is_given_back` failed on seeds 73204, 73208, 271002, 271003 and 371012. In the last, the processes
of five arriving VMs had a real-time priority for 2 to 3 s after their host was thawed, with no pause under way.

A source learns of the destination's lateness only with its turn to pause. It then postpones the pause, gives the turn
back, and asks again every 300 ms for 3 s (`Source::take_turn`). Each request has the arriving process catch up, which
raises its priority for 500 ms, and nothing tells that process that the turn was given back.

The source now asks again only once that lateness can have faded (`Source::postpone_for_late_hosts`), so the priority is
raised once, for half a second.

The script of this name shows it.
