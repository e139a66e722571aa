# A put that a full store had refused kept the store down after a power cut

**How it showed.** A key was erased during a quota alarm, a put was refused, the alarm was cleared, and the power failed before
any other write. Every joiner was then called damaged, and the store founded itself again and again. A review of the store's
fixes found it.

**Cause.** etcd saves the end of an alarm at once, but its place in the log only with a write. So the founder replayed the put
with no alarm, and made it. Joiners replayed the whole log, and refused it.

**Fix.** The founder [skips those entries](refused-put-displaces-a-confirmed-one.md). Where it cannot be sure of them, it pads
its log, so that joiners are sent its database and all agree. The padding alone was tried first, and was not enough.

**Test.** The script of this name.
