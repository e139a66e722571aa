# The test of jitter measured its own waits for a processor

**How it showed.** `test_jitter_adds_up_to_so_much_to_a_round_trip` found a median of 9.9 ms, and in another run 9.7 ms, where 7.3 ± 1 is right. Other work was sharing its cores.

**Cause.** `baton-delay` has a real-time priority, but the thread that timed the round trips had none, and it wakes twice in each.
Beside 30 busy loops on two cores the median was 9.2 and 8.5 ms; with a real-time priority it was 7.4 ms both times.
Each loop needs a session of its own to show this, since the kernel shares processors out by session.

**First fix.** The thread measures at a real-time priority. The test then passed 10 of 10 runs beside 40 such loops, but found 8.4 ms in a full run on a nearly idle machine.

**Second cause.** The figure of 7.3 allowed 0.3 ms for the machine's own delay. A steady path of 7 ms showed that to be 0.5 to 0.9 ms on this virtual machine.

**Fix.** The median is now held against that of such a path, which is measured at the same time. The tolerance, counts and seed are the same, and the test before it holds a steady path to its setting.
An independent reader noted that nothing then bounded the median itself, so the steady one must be under 9.5 ms. In that respect the test is looser than its old 8.3, which this machine does not always meet.
In 12 runs the two medians differed by 0.23 ms at most.
