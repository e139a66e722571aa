# An attempt with little time left lands on a cordoned host

**How it shows.** A VM arrives on a host that was cordoned long before. Found by an independent check of the promises.

**Cause.** The planner withdraws such an attempt only if there is time for another.

**What was tried.** Always withdrawing it, and naming the cordon if the next attempt then missed the deadline. That brought back
[the opposite bug](cordon-makes-a-vm-miss-its-deadline.md), and was undone.

**Why no rule avoids both.** In that script a copy takes 75 s, the deadline is 90 s, and the cordon comes after 24 s. No other host can have the VM in time. So it lands, or
a migration that met no fault fails, or the deadline is overrun. Landing is kept: the host is not safe to reboot meanwhile, and a drain of it moves the VM on.
To keep the VM off the host, cancel its migration.

**Also tried:** letting it land, and having the planner move it on with the same limits (`drain/late_arrivals.h` in be4f3715). The test below then passed. But the new migration did not say why it
existed, and in 4 seeds the simulator rightly took it for a call that had taken effect twice. The audit and the recorder have no such kind of migration either. It needs a field of `v1.Migration`, as a move that makes room has, and a rule for it
in all three checkers. It also costs the guest a second pause, and bends the promise that a cordon moves no VM.

**Tests.** `DrainTest.ACordonKeepsOffAVmThatHasNoTimeToStartAgain` is expected to fail. `MigrationTest.OneThatHasNoTimeToStartAgainLandsAndIsMovedOn` shows that the VM is moved on.
