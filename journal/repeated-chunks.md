# Repeated chunks

**The problem.** On short switch queues a pause loses packets, and TCP's timeout is most of its budget. So a stalled chunk
goes again on a spare channel ([protocol](../docs/protocol-extensions.md#repeated-chunks)).
Until then each byte was written once. Now two threads may write the same bytes, and one may be late.

**Which copy counts.**

| Option | Why not, or why |
| --- | --- |
| The first to begin | That is the one that has stalled. `FIRST_TO_BEGIN_WINS` never finishes in Spin |
| Buffer each copy, and land the first that is whole | One more copy of every byte of every pause, and up to 16 MiB a channel for a hostile source |
| **Every copy lands in place until one is whole** | Until then they hold the same bytes. Each write checks under a lock that none is whole yet |

Checking only at the header, or writing outside the lock, lets a loser write what has since taken its place in the source's ring.
`tests/spin/repeats.pml` shows both.

**What a review of the first version found.**

- One lock covered all of an attempt's numbers, and was held while decrypting, so a pause used one thread at a time. There are now 64.
- The watchdog can undo a pause just as the agent orders stop-copy, and precopy then goes on with numbered chunks in flight.
  `Resumed` counts chunks by channel, and a copy that had won on a spare would have been taken for another chunk. The digest would
  have caught it, and blamed the hardware. Such an attempt now ends with its link, which is simpler than counting by number.
- `TCP_USER_TIMEOUT` also limits a dial, so a channel had 3 s to connect instead of 5. It is now set at the Welcome.

**Suspected, and sound.** `SO_RCVLOWAT` never waits for too much, since it leaves out the part of a TLS record that OpenSSL
already holds; a test fails without that. A hostile source's numbers cost 128 KiB an attempt, and its vectors' spare room.

**Not covered.** The source waits for the *first* copy's `Received` before another round, so a spare does not help a pause that
needs one, or whose last precopy chunk has stalled. `Finish` goes only on the control connection. In the simulator a chunk lands
at once; partial copies are left to Spin, the fuzzer and the tests on real sockets.
