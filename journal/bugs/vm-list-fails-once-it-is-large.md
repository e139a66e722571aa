# A list of VMs failed once it was large

**How it showed.** With 80 VMs whose specs took 58 KB each, `vm list` exited with 4 and listed nothing. A tester of the clients
found it.

**Cause.** Only a page of drains ended by its size. One of VMs, hosts or migrations could pass the 4 MiB that a client takes.

**Fix.** Those pages end at 2 MiB, and the unrecorded copies on the last one at 1 MiB more.

**Test.** The script of this name.
