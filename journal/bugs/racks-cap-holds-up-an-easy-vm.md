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

**Tried for those, and undone.** Such attempts already go last on their own host. In d49b2d07 a capped host that had no others reported itself as idle, and so kept a quarter of a part
and whatever the others left. Beside twelve, the move took 9.7 s. An attempt counted for that once it had sent its initial state twice without catching up.

An independent test of drains then found that any device which regrows at over half of its host's share meets that condition. The cut took its host from 31 to 7.7 Mbit/s, below the
regrowth, so it could never catch up: a move of 14 s failed at its deadline. A higher threshold only moves that trap, so the change is undone.
`rack-cap-starves-a-vm-that-is-catching-up` guards against it.

**Fix.** The same test found the first bug on the real system, under a drain's cap: `storms-starve-an-easy-vm-under-a-drains-cap`. What tells the two kinds of VM apart is not how much
they have sent, but whether what is left falls. An attempt that has no less left after eight regrowths and a second gains nothing from its part. A host with only such attempts
has a 32nd of its weight under either kind of cap, for 8 s. It is judged again only after it has had its whole part back, so the cut cannot keep itself going.

**Cost.** A storm that will pass falls further behind meanwhile, if another host can use the cap.
