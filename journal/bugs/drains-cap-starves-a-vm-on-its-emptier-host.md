# A drain's cap starved a VM on its emptier host

Found by an independent test of the core, in plain use. 0.2.0 has it too.

**How it showed.** A drain of two hosts has a cap of 64 Mbit/s. One host has twenty plain VMs. The other has one small VM whose devices regrow at a sixth of the cap.
That VM missed two deadlines and the drain ended incomplete, though the VM needs only seconds of the cap. A rack's cap did the same.

**Cause.** A cap is divided by the bytes that each host has left, so that host's part was below the regrowth. [For gaining nothing](racks-cap-holds-up-an-easy-vm.md), it was then cut further.
The drain took two failures with that part for a verdict on the VM.

**Fix.** In a drain of several hosts under either kind of cap, a VM that has missed two deadlines gets a third try. That waits until the drain has no other VM that is being sent or can start.
It is worked out from the records of migrations, so nothing new is stored. The division is unchanged: a higher floor would only move the trap to a faster regrowth.

**Tests.** The reproduction of this name, and `SharedCapTest`.

**Cost.** Under a cap, a VM that can never meet its deadline is listed as blocked only near the end of the drain, and is tried three times instead of twice.

**What is left.** By reading, not shown: last tries run together, so enough of them can starve each other. They do not wait for migrations from hosts outside the drain, which may share the rack's cap.
If the cap is lifted while a VM waits for its last try, the VM is blocked, as it was before. In each case it runs on, and can be drained again.
