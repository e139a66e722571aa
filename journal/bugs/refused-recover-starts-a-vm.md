# `vm recover` exited as refused after it had started a VM

**How it showed.** Of two VMs that were named, one was missing. The command started it, and exited with 4, which means that
nothing changed. A tester of the clients found it.

**Cause.** The status was that of the last refusal.

**Fix.** It exits with 1 if it recovered any, as `vm create` and `vm delete` do. One test expected the 4, and now expects 1.

**Test.** The script of this name.
