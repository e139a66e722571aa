# A deadline that follows the VM, and early word of a livelock

**The problem.** Every migration had two minutes by default. At 25 Gbit/s that fails any VM of over about 340 GiB, and users have 2.6 TiB.

| Rule | Why not, on paper |
| --- | --- |
| Size over the declared link | Most links are not declared. Forty hosts of 25 Gbit/s behind an uplink of 100 get a tenth of theirs |
| Size over the host's measured rate | Nothing has been measured when a drain begins, and a slow destination does not show in it |
| Size over a low guess, such as 1 Gbit/s | 25 hours for 2.6 TiB, so a livelock is given up on after 12; and still wrong on a thin link |
| Project the end of the first copy from its rate so far | A VM that has waited behind others has a rate near 0 |
| Start at two minutes, and only ever extend | A large VM fails if no controller runs in its first two minutes |

**Chosen:** a guess from the size (four copies at the declared link, or 10 Gbit/s), which doubles whenever the first copy has used a third
of it and has moved since the last time. It needs no estimate of any rate. It ends by itself, since it stops once the migration has sent as
many bytes as the VM has, in all its attempts together. An extension reaches the hosts as an operator's change does.

`tests/simulator/scenarios/default_deadline_test.cc` moves 2 TiB with 8 devices of 80 GiB at 100 Gbit/s with no settings, through the real
agents and controller and with byte-free VMs. It also moves 1 GB at 5 MiB/s in one attempt, which the fixed two minutes fail. Between two
hollow hosts, with the runner edited to give no deadline, that VM moved in 234.7 s, which is 1.016 times its floor.

**Weak points.** A source serves the earliest deadline first, so a large VM now goes behind smaller ones that began later. The link stays
full, but its last rounds come at the end of the drain. With `at_once`, a VM that gets no byte for its whole first deadline still fails, and the
drain tries it again.

## Early word

Nothing is called stalled before half time, since a storm that will pass looks like one that will not. With half an hour that is 15
minutes of silence. The stall detector already knows for how long the work has not fallen, so the warning is its conditions with 20 s in
place of the deadline's fractions. It aborts nothing. A warned attempt goes last on its host, but only until a minute before half time, so
that its verdict is not the result of its own starvation. With a deadline of under 160 s that leaves no time, and only the words change.

Stagnation alone would not do: its noise floor is `D/200`, 9 s of work at half an hour, so every small VM that waits for a slow load is stagnant.
