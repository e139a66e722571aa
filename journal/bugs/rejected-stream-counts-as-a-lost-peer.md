# A stream that QEMU rejects counts as a lost peer

**How it shows.** An independent test of real guests suspected it. With a bit flipped in the stream's header, the attempt ends as `peer_lost`, and not as `checksum`. The guest runs on.

**Cause.** QEMU exits at a malformed stream before the digests are compared, and any exit is a lost process.

**The attempt.** Commit fb3b90ed called every failed load corrupt. An independent test gave the destination other firmware, and was told to check memory and network cards.
That is the commoner case, so the change was undone. To tell the two apart, the hosts would have to compare digests of the part that had arrived.

**Fix.** The two are not told apart. The reason is `rejected`, which is true of both, with QEMU's words, and the advice names the commoner cause first. Other destinations are tried, and the last four times, since damage seldom recurs.
Digests of a part were turned down on paper: the source no longer has the bytes that the destination has taken, so both would have to keep a digest for each chunk.

**Tests.** `RealGuest.AStreamThatQemuRejectsIsReportedAsThatWithItsWords`, which replaces one that demanded "corrupt"; `DestinationTest.DoesNotTakeStateThatQemuRejectsForALostPeer`; `other-firmware-is-called-corruption`.
