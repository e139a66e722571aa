# A link to the store's leader that came and went hid a dead host

**How it showed.** The controllers' way to the store's leader was cut and healed every few seconds. A host that had lost its
power stayed `up` for as long as that lasted, and could not be fenced. The check of the promises (seed 741100) found it.

**Cause.** A controller called a host unreachable only after about 6 s with no break in its reach of the store. It goes back to
the leader as soon as that answers, so each cut was a break.

**Fix.** Twice that time is enough too, added up over the breaks since the host was due.

**Test.** The script of this name.

**Cost.** A host that can get no welcome between such breaks is called unreachable until it does.
