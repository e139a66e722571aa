# New VMs pile up on one kind of host

**How it showed.** One of three hosts had a spare bridge, and twelve VMs went 12, 0, 0. Found by an independent test of an operator's first days.

**Cause.** Hosts were ranked by their VMs only among those that offer the same. Between kinds the costs tied, and the first kind won.

**Fix.** Such a tie is broken by the rank that orders the hosts of one kind.

**Test.** The script of this name, and `NewVmsAreSpreadOverHostsThatDifferInTheirStorage`.
