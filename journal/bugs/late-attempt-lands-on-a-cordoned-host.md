# An attempt with little time left lands on a cordoned host

**How it shows.** A VM arrives on a host that was cordoned long before. Found by an independent check of the promises.

**Cause.** The planner withdraws such an attempt only if there is time for another.

**What was tried.** Always withdrawing it, and naming the cordon if the next attempt then missed the deadline. That brought back
[the opposite bug](cordon-makes-a-vm-miss-its-deadline.md), and was undone.

**Why no rule avoids both.** In that script a copy takes 75 s, the deadline is 90 s, and the cordon comes after 24 s. No other host can have the VM in time. So it lands, or
a migration that met no fault fails, or the deadline is overrun.

**Also tried:** letting it land, and having the planner move it on with the same limits (`drain/late_arrivals.h` in be4f3715). The test below then passed. But the new migration did not say why it
existed, and in 4 seeds the simulator rightly took it for a call that had taken effect twice. The audit and the recorder have no such kind of migration either. It needs a field of `v1.Migration`, as a move that makes room has, and a rule for it
in all three checkers. It also costs the guest a second pause, and bends the promise that a cordon moves no VM.

**Fix.** One of the three had to give, so we went by the promises. A cordoned host gets no new VM, and promise 3 allows a migration to be refused. A cordon may be for failing memory,
while a VM whose migration fails is where it was. So the attempt is always turned back. A default deadline grows with the next copy. If an operator's leaves no time, the migration fails
at once and names the cordon. It must not fail as `deadline`, as in the first try: two of those block a VM in a drain, or have it restarted.
At first it made no estimate while a device was at its first load, and so tried again in vain; the script showed that. The bytes left give a lower bound even then. A retry that fits that bound can still miss its deadline.

**Cost.** A copy that was nearly done is thrown away, and a migration with a tight `--deadline` fails where it used to land. A VM that is already paused still lands.

**Tests.** `MigrationTest.ACordonKeepsOffAVm…` and the two after it. The script of the opposite bug demanded a landing. It now demands that the VM stays off the host, and that the migration fails at once for the cordon.
