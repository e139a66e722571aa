# An attempt with little time left lands on a cordoned host

**How it shows.** A VM arrives on a host that was cordoned long before. Found by an independent check of the promises.

**Cause.** The planner withdraws such an attempt only if there is time for another.

**What was tried.** Always withdrawing it, and naming the cordon if the next attempt then missed the deadline. That brought back
[the opposite bug](cordon-makes-a-vm-miss-its-deadline.md), and was undone.

**Why no rule avoids both.** In that script a copy takes 75 s, the deadline is 90 s, and the cordon comes after 24 s. No other host can have the VM in time. So it lands, or
a migration that met no fault fails, or the deadline is overrun. Landing is kept: the host is not safe to reboot meanwhile, and a drain of it moves the VM on.
To keep the VM off the host, cancel its migration.

**Fix.** It lands, and the planner then moves it on with the same limits, once another host has room. That costs the guest a second pause. It stays if an operator chose that
host, or the cordon is lifted first. Controllers note such a VM in memory as it lands, so it also stays if they all restart before there is room.

**Tests.** `DrainTest.ACordonKeepsOffAVmThatHasNoTimeToStartAgain` and `LateArrivalTest`.
