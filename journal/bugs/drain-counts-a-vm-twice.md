# A drain counted one VM twice

**How it showed.** A VM was on its way between two hosts when both were drained. It landed and moved on, and the drain said "2 of
2 VMs moved". A tester of the clients found it.

**Cause.** Once the VM had left the drain's hosts, both of its migrations counted.

**Fix.** A migration that ended on another of the drain's hosts does not count.

**Test.** The script of this name.
