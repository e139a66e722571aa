# An empty /proc/locks hid a VM from a new agent

**How it showed.** As in [restore-hides-a-containers-vm](restore-hides-a-containers-vm.md), but the new agent's sandbox showed
an empty `/proc/locks`. It got in, and `vm recover` ran the VM twice. A tester of the fixes to claims and containers found it.

**Cause.** An empty list was taken for no locks.

**Fix.** The agent holds its own lock by then, so a true list has that. If it does not, and the store may have lost a run, the
agent asks for a fence.

**Test.** The script of this name.

**Cost.** An agent in such a sandbox can need a fence after a restore, or after it has lost its disk.
