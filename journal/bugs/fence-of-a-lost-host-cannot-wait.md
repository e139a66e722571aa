# `host fence --wait` did not fence a host that the store had lost

**How it showed.** It exited with 3. Found by an independent test of the runbook.

**Cause.** It first listed the host's VMs, and the store knew no such host.

**Fix.** Such a host has no VMs to wait for. The fence itself still refuses a mistyped name.

**Test.** The script of this name.
