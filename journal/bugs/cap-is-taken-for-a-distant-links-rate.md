# A cap was taken for the rate of a distant link

**How it showed.** An independent test gave an idle VM 4 MiB of final state, a link of 400 Mbit/s with a round trip of 20 ms, and a cap of 50 Mbit/s.
The migration failed with `pause_budget`: "at 5.8 MiB/s … use a faster link". That is the cap, for which a paused VM does not wait.

**Cause.** A reservation measures the link while a chunk is in flight, and its chunks obey the cap. On a short path that leaves out the gaps between chunks.
On a long one the next chunk leaves before the last is acknowledged, so the link seemed busy throughout.

**Fix.** For a chunk that has met the cap, the path's least round trip is not counted as busy time, except for 1 ms. So nothing changes without a cap, or on a path shorter than that.
To measure without the cap was rejected: on a fast link one measurement would take minutes of a small cap to make up for.

On real processes, each once, that VM then moved at round trips of 10, 20 and 50 ms, under caps of 10, 50 and 300 Mbit/s, and on a link of 2 Gbit/s, with pauses of 110 to 217 ms and none undone.
On a link of 80 Mbit/s it is still refused, now at that link's rate.

**Cost.** Under a cap on a long path a measurement takes more chunks, as it already did on a short one. The move under 10 Mbit/s took 18 s.

**Test.** `Cap.IsNotTakenForTheRateOfADistantLink`, in the simulator, fails with the same message without the fix.
