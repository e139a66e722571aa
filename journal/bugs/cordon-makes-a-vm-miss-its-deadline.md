# A cordon made a VM miss its deadline

**How it showed.** An attempt that needed 75 s was withdrawn after 24 s of 90, because its destination was cordoned. The
next could not finish.

**Cause.** An attempt was withdrawn whenever a minute was left, whatever it needed.

**Fix.** It is withdrawn only if the time left covers twice its own estimate: the time that it has taken, and its bytes
left at its host's rate. With no estimate, as during a first load, it is withdrawn only in the first tenth of the
deadline.

That let VMs land on cordoned hosts, and [has been replaced](late-attempt-lands-on-a-cordoned-host.md).

**Tests.** `cordon-makes-a-vm-miss-its-deadline.py`;
`MigrationTest.AnAttemptToACordonedHostIsTheLastIf…`.
