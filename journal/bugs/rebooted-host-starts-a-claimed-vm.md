# Open: a host that falsely claimed a VM starts it after a reboot

**How it showed.** During a restore, a host that was taken over claimed a VM whose real copy's agent was down. It rebooted with
its disk, and its honest agent started a blank copy. A tester of the fixes to claims and containers found it.

**Cause.** [A later run waits for absent hosts](reinstalled-host-starts-a-claimed-vm.md) only after a fence or with an empty
disk.

**Fix.** None. The backup names that host, so the store sees just what it sees of an honest reboot. Any rule that stops this
keeps the VMs of every rebooted host down after a restore, until each absent host is fenced, though their own host and store are
well.

**Test.** The script of this name, which is expected to fail.
