# A VM was sent to two legacy hosts in turn, and never to the one that could take it

**How it showed.** Fifteen attempts failed with `legacy_regrowth`, in a rollout or after one lost attempt to the sound host. Found by an independent check of the promises under load.

**Cause.** Only failures that say something about a host were remembered. After any other, just the last destination counted as tried.

**Fix.** Those others are remembered for the VM itself, until it moves. That covers pauses that overran on far hosts too.

**Test.** `rollout-sends-a-vm-only-to-legacy-hosts` and `legacy-hosts-keep-a-vm-from-a-mended-host`.
