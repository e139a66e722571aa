# Controllers that lost the store in turn hid a dead host

**How it showed.** Each of three reached the store for 4 s in every 14. A dead host stayed up, and its fence was never taken. A
tester of the core found it.

**Cause.** Each change of the controllers wiped the time that [an earlier fix](flapping-store-link-hides-a-dead-host.md) had
added up against the host.

**Fix.** That time is kept for as long as the doubt about the host stands.

**Test.** The script of this name.
