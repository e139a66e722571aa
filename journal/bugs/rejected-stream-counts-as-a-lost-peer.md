# A stream that QEMU rejects counts as a lost peer (open)

**How it shows.** An independent test of real guests suspected it. With a bit flipped in the stream's header, the attempt ends as `peer_lost`, and not as `checksum`. The guest runs on.

**Cause.** QEMU exits at a malformed stream before the digests are compared, and any exit is a lost process.

**The attempt.** Commit fb3b90ed called every failed load corrupt. An independent test gave the destination other firmware, and was told to check memory and network cards.
That is the commoner case, so the change was undone. To tell the two apart, the hosts would have to compare digests of the part that had arrived.

**Tests.** `RealGuest.AStreamThatQemuRejectsCountsAsCorrupt` is expected to fail. `other-firmware-is-called-corruption` guards against the failed fix.
