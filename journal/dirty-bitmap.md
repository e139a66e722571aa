# A pause that does not grow with the VM

**The problem.** With one bit for each 4 KiB page, a VM of 2 TiB has a bitmap of 64 MiB. A pause read such a bitmap whole
three times, however few pages were dirty: the source's agent to begin the last round and again to find that round's
pages, on the thread that serves every other VM; and the destination's VM to find the pages to hash. The destination's VM
also did so after every 512 KiB that landed.

**Options.** A ring of dirty page numbers, as KVM offers, costs nothing for clean pages, but can overflow and then needs
the bitmap anyway. Scanning on another thread frees the agent and leaves the pause as long. A summary with one bit for
each word has no such cases. **Chosen:** two levels of summary, which leave 2,048 words to read for 2 TiB. The round also
keeps a list of its words that are not zero.

Writers set bits from the bottom up and the reader clears them from the top down, so no lock is needed between processes.
A reader that dies half way leaves bits with no summary, which would make later rounds skip those pages. So the VM clears
the whole bitmap when an attempt begins.

`build/bin/dirty_log_speed`, for 2 TiB with the dirty pages scattered at random. Each figure is the median of nine, in ms,
on a machine with a load average of 85. The figures for "before" come from the same program built on the old code.

| Dirty pages | Source, before | After | Destination, before | After |
| --- | --- | --- | --- | --- |
| 0 | 10.5 | 0.001 | 7.0 | 0.001 |
| 100 | 25.7 | 0.05 | 5.6 | 0.005 |
| 10,000 (39 MiB) | 27.8 | 3.2 | 6.7 | 1.7 |
| 100,000 (391 MiB) | 46.7 | 30.3 | 10.0 | 13.6 |

At 100,000 scattered pages the destination is slower than before: each page now costs a cache miss, where the scan was
sequential. Sending those pages takes 33 ms at 100 Gbit/s.

**What still follows the VM's size** happens once an attempt, outside its pause: that clearing, and the agent's copy of the
populated bitmap, which took 60 to 90 ms for 2 TiB. A simulated device also searches its own set of dirty blocks
linearly, one word for each 256 KiB of its state.
