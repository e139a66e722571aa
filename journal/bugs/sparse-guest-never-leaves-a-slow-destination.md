# A guest with much unused memory does not leave a slow destination

Found by an independent test of the core, on 7f6ed569. It is open, and no fix has been tried. `sparse-guest-never-leaves-a-slow-destination` shows it.

**How it shows.** An idle VM of 1 GiB uses a tenth. After 20 MiB the link to the destination that Baton chose falls from 160 to 16 Mbit/s, so the rest needs 40 s.
It makes one attempt, and fails at its deadline of 30 s. To the idle third host it then moves in 5.5 s.

**How often.** 3 of 3. `--control` (the same data in a VM of 102 MiB, same fault) leaves, and completes in 10 s.

**Cause (read).** `control/redirection/redirector.cc`, `leave_if_sooner`: `anew` is for `vm.size`, zeros included (57 s), while the cost of staying is bounded by what is really
left (`all_left`, in `judge_arrivals`). State that compresses should mislead it in the same way (not run). An earlier test guessed the opposite, that such a guest leaves too readily; five tries did not show that.
