# A restore after a long outage raised no alert

**How it showed.** The store was away for over an hour, and came back on old disks. `BatonStoreRolledBack` never fired. A tester
of the clients found it.

**Cause.** It looked for a change of a gauge within the hour, and a controller without a store leaves that gauge out.

**Fix.** It also fires if the gauge has a value that no controller had an hour ago or last before that, within 30 days.

**Test.** The script of this name.
