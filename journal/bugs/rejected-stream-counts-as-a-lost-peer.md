# A stream that QEMU rejected counted as a lost peer

**How it showed.** An independent test of real guests suspected it. With a bit flipped in the stream's header, the attempt ended as `peer_lost`, and not as `checksum`.

**Cause.** QEMU exits at a malformed stream before the digests are compared, and any exit was a lost process.

**Fix.** An exit at which QEMU says that the load failed is reported as corrupt state, in QEMU's words. A sound stream that this QEMU cannot load is counted the same
way. A QEMU that crashes with no such word is still a lost process.

**Test.** `RealGuest.AStreamThatQemuRejectsCountsAsCorrupt`, and the one after it.
