# A hung VM was not counted as down

**How it showed.** In an independent test of the alerts, a VM whose process hung was `unknown` in `baton vm list`, but missing from `--state unknown`, `--down` and the count behind `BatonVmsDown`.

**Cause.** [The fix that notices hangs](hung-vm-is-shown-as-running.md) changed the VM's view, and not the index that those use.

**Fix.** The index has the cause `hung`, and judges a VM again whenever a warning on it comes, goes or expires.

**Test.** `hung-vm-is-not-counted-as-down`.
