# A fast migration doomed a later one on a slow path

**How it showed.** After one fast migration, an easy VM was stopped eight times on a 10 Mbit/s path, and refused with
`pause_budget`.

**Cause.** A pause was predicted from the best rate that the host had ever sent, on any path. A new path's window began from
the host's rate too. That flooded the slow path, which then lost hundreds of packets where a fresh host's lost five. We saw
this second cause only once a guest had one allowance for all that it loses, and Baton could no longer get by on retries.

**Fix.** A path goes by its own figures. Its window begins as on a host that has sent nothing. Its best rate leaves out the
burst at its start, and no guess exceeds what it last carried with a reservation. With true rates, a throttle of 75% used up
the allowance on three slow rounds, so where rounds are that long it begins at 94%.

**Tests.** `fast-past-dooms-a-slow-path.py`.

**Cost.** Each new path takes a few more round trips to reach its rate.

## It came back with the new transport

The VM then ended as `stalled`, with its throttle spent. We guessed at the throttle's allowance, which was wrong. A trace of every
chunk showed two ways in which the host's best rate, 1 GB/s over another path, was still applied to this path of 1.2 MB/s:

- **Its first window was 13 MB.** The whole VM left at once, so no chunk counted as having filled the window, and the host's rate stayed
  high. A pause was predicted at 68 ms, overran, and took half of the guest's allowance.
- **It had eight connections**, one for each thread that the fast path needed. They overflowed a queue of 20 ms, and a round of 280 ms
  waited out a retransmission timeout with the guest throttled.

A first window is now at most 256 KiB, and a path has no more connections than twice its own rate needs. The two were measured only
together, beside each other on a busy machine: 15 of 28 runs failed before, and 0 of 84 after, in which the guest lost at most 357 ms.
A very busy machine hides the bug (0 of 40 failed), since the first migration is then not fast.
