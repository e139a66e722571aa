# A late `baton drain` started again what had been cancelled

**How it showed.** The first command was held up. The operator gave it again, and then cancelled that drain. The first arrived,
and moved the VMs. A tester of the clients found it.

**Cause.** A start gave way only to the lifting of its owner's cordons.

**Fix.** It also gives way to the cancelling or pausing of any drain of one of its hosts.

**Test.** The script of this name.

**Cost.** A drain is refused if somebody halts another drain of that host between its look and its start. Such a receipt has 8
bytes for each host.
