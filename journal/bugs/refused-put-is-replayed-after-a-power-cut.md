# A put that a full store had refused kept the store down after a power cut

**How it showed.** A key was erased during a quota alarm, a put was refused, the alarm was cleared, and the power failed before
any other write. Every joiner was then called damaged, and the store founded itself again and again. A review of the store's
fixes found it.

**Cause.** etcd saves the end of an alarm at once, but its place in the log only with a write. So the founder replayed the put
with no alarm, and made it. Joiners replayed the whole log, and refused it.

**Fix.** Such a founder pads its log, as after an accepted loss, so that joiners are sent its database. The put may thus take
effect late. That is allowed: Baton takes the outcome of a write that met the quota for unknown.

**Test.** The script of this name. Its finder's also demanded that the put is not made; this one demands that all members agree.
