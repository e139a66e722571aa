# A dry run counted a VM that would not arrive

**How it showed.** The VM had just begun to move to the host. The dry run found no room for it, but the drain's cordon withdrew
the attempt. A review of that fix found it.

**Cause.** [A fix](dry-run-overlooks-a-vm-on-its-way.md) had taken every attempt to land.

**Fix.** The dry run asks the rule that the cordon would apply.

That fix has since been deleted, and this is [a stated limit](../saying-no.md).
