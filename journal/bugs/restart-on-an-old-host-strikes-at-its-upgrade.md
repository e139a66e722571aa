# A restart on a host of 0.1.0 struck when that was upgraded

**How it showed.** `vm restart` was accepted, did nothing, and failed after two minutes. The VM was ended when its agent was upgraded.
Found by an independent test of the upgrade.

**Cause.** The order is a field of the record, which the old agent did not know and the new one obeyed.

**Fix.** The call is refused for such an agent. An order that a controller of 0.2.0 has stored is withdrawn before the host's next run is registered.

**Test.** The script of this name, and `tests/cli/test_restarts_and_upgrades.py`.

**Since 0.4.0** the older program is [refused](../retiring-old-programs.md), and the tests that ran it are gone.
