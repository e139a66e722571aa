# Racks are sharded, and planning is not

**The problem.** The first design had controllers split the racks. But a drain's `parallel`, the fleet's limit, a
destination's slots and the balance of bytes over destinations all span racks. drain-2000.toml puts 2,000 VMs into 2,376
slots, so controllers that each saw the others' choices a few milliseconds late would overbook.

**Options.**

1. Each controller plans for its own racks, and a destination refuses what does not fit. Limits must then be divided
   among controllers, and a refusal costs an attempt. Not built.
2. The same, with a compare-and-swap on each destination. That puts the 19 attempts of one destination in a row, each a
   round trip to the store. Not built for migrations. CreateVm does use such a key, since any controller may create.
3. One elected planner. What grows with the fleet (connections, heartbeats, journal appends) is still sharded.

**Why 3 is enough.** Planning follows change. `control_bench` runs the core with 40,000 hosts and 200,000 VMs; these are
its two runs, on a machine with a load average of about 90 on 32 cores:

| | CPU | Longest turn |
| --- | --- | --- |
| Load the mirror, before serving | 1.6 s, 2.0 s | 1.5 s, 1.8 s |
| Drain 800 hosts, opening 2,000 migrations | 274 ms, 317 ms | 11 ms, 13 ms |
| Drain 8,000 more, opening 2,000 more | 1.3 s, 1.8 s | 77 ms, 80 ms |
| GetDrain on 800 hosts | 13 ms, 16 ms | |

The whole process, with the store in memory too, peaked at 319 MiB. The price is that no attempt is opened for the 1.5 to
2.7 s that it takes to notice a dead planner. Attempts that are open carry on.

**Wrong guesses.**

- I opened 128 migrations a turn, so as never to hold the thread. On drain-2000.toml that took 2.1 s and 5.0 s in two
  runs, against the 0.3 s above: the first 384 were planned in 30 ms, and then each turn waited behind the hosts' answers,
  on a machine that was starting thousands of processes. Later turns now open 1,024. In one run of that, all were planned in
  0.14 s and stored in 1.7 s.
- While the store was down, a read was answered if every *live* controller's recent gossip showed nothing newer. The
  simulator broke that within 40 seeds (bugs.md): who is live is itself read from the mirror.
