# A fence hid running VMs from the next agent

A host's VM began under a store that was then replaced. The runbook had its last run fenced, which let the agent in. A
later agent with another run directory did not see the VM, and started it again.

After a fence the agent took the lock id in the host's record, while the VM still held its locks under another.

An agent that a fence lets in now keeps the lock id of the VMs that it has adopted, and the record takes that.

The reproduction `fence-hides-running-vms-from-the-next-agent` shows it.

The fix costs nothing.
