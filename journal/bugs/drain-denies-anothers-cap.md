# A drain said that no cap explained its rate, though another drain's did

**How it showed.** A host was in two drains, of which only the first had a cap. A tester of the clients found it.

**Cause.** The bottleneck was sought among the drain's own cap, and those of hosts and racks.

**Fix.** The caps of the slowest host's other drains are looked at too.

**Test.** The script of this name.
