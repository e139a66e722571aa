# A VM whose last chunks are on their way stays with a slow destination, and fails with a false reason

Found by an independent test of the core, on 7f6ed569. It is open, and no fix has been tried. `last-chunks-hold-a-vm-on-a-slow-destination` shows it.

**How it shows.** An idle VM of 40 MiB. With about 10 MiB left, the link to its destination falls from 80 to 1 Mbit/s. The rest fits the window that was learned before, and needs over a minute.
1. It does not leave for the idle third host (5 s), and fails at its deadline.
2. Meanwhile it shows 0 bytes left and "waiting for its turn to pause", or "no state reaches it, so the path may drop large packets". It fails as `deadline`, "it was ready, and waiting for the store or its turn
   ... run fewer migrations at once", or as `peer_lost`, "check the MTU". State arrives all the while, and with a longer deadline it completes. The false MTU advice also showed at 3 Mbit/s.

**How often.** The first 3 of 3; the second 5 of 5. `--control` (sound link) completes in 4 s.

**Cause (read).**
1. `transport/scheduling/scheduler.cc:147` reports nothing of a route that is not `is_busy()` (`route.h:44`: `serving > 0`), and an attempt with nothing more to hand over is not served, however much is in flight.
2. `Situation::left()` leaves out what is in flight, hence "ready" (`migration/convergence/convergence_words.cc`, and the end of `Source::waiting_for`).
   `scheduler.cc:294` calls a path blocked if no *whole chunk* has landed for 1.5 s; chunks that were sized for the fast link take longer. `migration/protocol/source_steps.cc:210` then makes that the verdict, and it is retried with no time left.
