# One bad bit could pass for the end of a log

**Symptom.** The test that flips each bit of each frame's header failed once, for bit 6 of a frame at offset 1,016.

**Cause.** We infer that the record had 64 bytes, so that its header had one bit set. The header was the last 8 bytes of its sector. Without that bit, the rest of the sector was zeros,
which counts as never written. So the member took its shorter log for whole, and in a store of one the writes after it could have been lost unnoticed. A made-up log of that shape shows the same.

**Fix.** If a sound record whose size is a power of two follows such a header, the log counts as garbled. It does not count as damaged, since a power cut that wrote only the later sector looks just the same.
