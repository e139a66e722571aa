# An IPMI password showed in a process's arguments

**How it showed.** Any user of a controller's machine could read a BMC's password from the arguments of `ipmitool` as that started, and its Kg key
for as long as it ran. The manual had said so as a limit.

**Cause.** `fence_ipmilan` and its six aliases pass both on the command line.

**Fix.** Those agents are given no secret, and run `baton-power` in the place of `ipmitool`. That runs `ipmitool` with `-E` and `-K`, which read the environment.

**What is left.** A variable cannot hold a Kg key with a zero byte inside. The SNMP agents pass their secrets to `snmpget` as arguments.

**Test.** `test_ipmitool_has_no_secret_among_its_arguments`.
