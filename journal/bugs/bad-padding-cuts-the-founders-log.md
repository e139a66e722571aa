# A bad bit that no checksum covers lost confirmed writes from a log

**How it showed.** A tester of the store found two ways. A write was on all three logs when the power failed, and one bit went bad in the padding of a frame's header
in one of them. That disk founded the store, its etcd cut the log there, and the others deleted their sound copies. And with a bad bit in the last entry's type,
a log passed for whole and one entry shorter, and vouched for a store that lacked the write.

**Cause.** etcd's checksum covers only a record's data. `baton-store` ignored the padding that a header gives, which etcd goes by, and believed any type.

**Fix.** A frame is good only if its header is exactly what etcd would have written, and its data and place fit its type. Any other ends the log, which is then
cut or garbled, as with a bad checksum.

**Test.** The script of this name, `bad-type-hides-the-last-entry`, and `ReplayTest.ABadBitInTheHeaderOrTypeOfAnyFrameIsNoticed`, which tries each such bit of a real log.

**Cost.** Each entry is parsed once more as a member starts.
