# A confirmed cut kept its host out

Found by an independent check of the record of clients' requests, in which a VM was down for 120 s.

**How it showed.** A hung host stirred just before its cut, so its fence had to wait anew. The cut was confirmed, and the host was turned on. Its agent was refused for the rest of two minutes,
and since it kept asking, the host was not fenced either.

**Cause.** Only the write of the fence recorded that a cut had arrived.

**Fix.** If no fence is at hand, the planner records that by itself. An earlier cut that was never confirmed still keeps the host out, and so does this one if the planner dies before the write.

**Test.** The script of this name.
