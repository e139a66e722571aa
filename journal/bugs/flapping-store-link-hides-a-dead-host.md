# Open: a link to the store's leader that comes and goes hides a dead host

**How it shows.** The controllers' way to the store's leader was cut and healed every few seconds. A host that had lost its
power stayed `up` for as long as that lasted, and could not be fenced. The check of the promises found it (seed 741100).

**Cause.** A controller calls a host unreachable only after about 6 s with no break in its reach of the store. It goes back to
the leader as soon as that answers, so each cut is a break.

**Not fixed yet.** The fixes to try are to add up the healthy time since the host was missed, or to keep using a follower for a
while.

**Test.** The script of this name, which is expected to fail.
