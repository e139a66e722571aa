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

## Nor does a call on the agent's thread

The agent still copied the whole populated bitmap as an attempt began, which took 60 to 90 ms for 2 TiB, and drained the whole dirty one
as each round began. Every pause on the host waited meanwhile. Two bitmaps that are swapped would make that constant, but would change
the file that VMs of earlier versions share. A thread would need the round to wait for it. **Chosen:** a round takes its bitmap in
16,384 words at a time, with each chunk, and counts an estimate of the rest. Up to 4 GiB that is one step, as before. A search through
pages that have all been written again ends after as many words, by sending one of them.

With the same program and 2 TiB, at a load average of 42: the first round begins in 0.4 ms, a round of every page in 0.4 ms, and the
worst search takes 0.7 ms. The round's own 64 MiB come from the kernel untouched, and another thread frees them. A simulated device's set
of dirty blocks now has a summary too.

**What still follows the VM's size** is the clearing as an attempt begins, in the VM's own process and outside any pause.
