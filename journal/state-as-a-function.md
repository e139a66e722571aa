# A VM's state as a function of its inputs

**The problem.** Promise 6 needs a VM whose memory died to come back with the same checksum, from a journal in etcd that
must stay small, and compaction may not rely on a host's disk. The checker needs the same digest from a VM that never
moved, for VMs of 34 GiB.

**Options.** These were weighed on paper; only the last was built.

- *Content that depends on what was there before*, as in a real guest. Replay costs as much as the run did, and the
  journal can be compacted only against a checkpoint, which is on a disk that may be lost.
- *A version number for every block.* Compact to replay, but megabytes to store and to carry in the pause.
- *Content that depends only on the number of the last write to that block.* The state is then a function of the spec,
  the step and a fold of the inputs: 256 slots, and for each device three numbers and its last few shrinks.

**What follows from the choice.**

- The fold is the compacted journal, and also the machine state that crosses in the pause.
- Replay walks the writes backwards and makes only the last to each block.
- The reference VM keeps hashes and no bytes. For `giant.toml` it took 6.8 CPU seconds.
- A checkpoint needs no stopped guest and no copy-on-write: replay overwrites whatever changed while it was copied.

A migration still moves real bytes. The destination hashes what landed and never generates anything, so a dropped page
shows (`tests/mutants`).

**The hard parts.**

- A bulk shrink interacts with later writes, so shrinks cannot be summed. Each frees the range after the last one's, so
  old ones stop mattering; past 32, the newest grows instead, which frees somewhat more than was asked.
- After compaction the journal cannot vouch for an old position and hash. So a finished checkpoint's name becomes an
  input, at the cost of one small write to the store.

**Not needed.** I planned SIMD dispatch for generating and hashing. In `giant.toml`, scalar SplitMix64 generated the
34 GiB in 6.5 CPU seconds, and SSE2 XXH3 hashed it in about 3 each time, against 100 s for the kernel to clear the pages.
