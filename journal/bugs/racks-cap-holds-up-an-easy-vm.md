# Under a rack's cap, other hosts' small VMs held up an easy VM

**How it shows.** In the simulator's seed 913001103, at b231a76, an easy VM is unfinished after 7.5 s with no fault. It sends nothing for over 8 s, and then
nearly all of its 2 MB in one second. Its host is kept quiet for under 0.1 s of that time, and gives way to only a few short reservations.

**Cause.** It is last in line of twelve on its host, whose part of the rack's cap of 6 MB/s averages 2.1. A quarter of the cap is kept for two hosts that are away. The rest is
divided by hosts, however much each has waiting. The other VMs send 25 MB meanwhile, much of it again and again. The bound allows only for one copy of each, which is 9 MB.

A directed case showed a second way. A host whose attempts send nothing at all keeps a whole equal part of the cap, since it cannot be told from one that is about to begin.
Four such hosts make a move of 3.4 s take 16.

**Tried.** A quarter of a part for such a host. The seed fails all the same. To divide a cap by what each host has waiting would change every capped drain, and was not tried.
The VM is late, or fails at a short deadline and runs on. Nothing is lost.

**Test.** `Starvation.AVmUnderARacksCapIsNotHeldUpByOtherHostsSmallVms` has both cases. They pass now that a host which has sent nothing for a second
keeps only a quarter of a part. Beside four such hosts the move takes 5.4 s, and beside twelve 5.9. Beside eight hosts that
send the same state again and again it took 9.0 s of the 10 allowed, beside nine 10.4, and beside twelve 17.

**Fix for those.** Such attempts already go last on their own host. A capped host that has no others now reports itself as idle, and so keeps a quarter of a part and whatever the
others leave. Beside twelve, the move takes 9.7 s. Under so small a cap an attempt took 6 s to show that it floods, and one seed in six
failed. For this purpose twice its initial state is now enough, and twelve of twelve pass. The cost is that such a VM, if it could have converged, does so later. The seed was not replayed.
