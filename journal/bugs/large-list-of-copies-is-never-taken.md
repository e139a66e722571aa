# A host with very many large VMs never reported after a restore

**How it showed.** A host had 180 VMs with specs of 50 kB that the backup lacked. It stayed unreachable, and none could be
adopted. A tester of the clients suspected it.

**Cause.** Its list was over the 8 MiB that a controller takes in one message. Only the snapshots in it were bounded.

**Fix.** Beyond 4 MiB of specs, a copy is listed as a silent one is. That may be any copy of its name, so nothing is recovered
or called missing beside it.

**Test.** The script of this name.

**Cost.** Such a copy is adopted only once enough of those before it have been adopted or ended.
