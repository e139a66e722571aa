# SNMP fence agents' secrets showed in a process's arguments

**Found** by an independent test of fencing. Any account on a controller's machine could read an outlet's community or passphrases while `snmpget` started.

**Cause.** The agents build a command line with `-c`, `-A` and `-X`. `fence_vmware` does the like, and a Kg key with a zero byte went to `ipmitool` by `-y`.

**Fix.** The SNMP agents get placeholders, and run their tools through `baton-power`, which drops those flags and passes an `snmp.conf` from memory. `SNMPCONFPATH` cannot name a file
(tried with net-snmp 5.9.3), so a private folder holds a link to it. A call that is killed leaves that folder, which has no secret. The other two cannot be hidden, and are refused.

**Test.** `tests/fencing/test_secrets.py`.
