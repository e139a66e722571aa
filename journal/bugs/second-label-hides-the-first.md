# A second label hid the first

**How it showed.** `safe-to-reboot --label pool=a --label pool=b` exited with 0 while the host of pool a ran a VM. A mistyped
label beside a host's name was passed over too. A tester of the clients found it.

**Cause.** The labels went into a map, where the last value of a key won. Labels that matched nothing were noticed only if
nothing else matched.

**Fix.** A repeated key is bad input. Labels must match some host, as a name or a rack must.

**Test.** The script of this name.
