# A guest that resumes is off the network

**Found by** an independent test of migrations.

**How it showed.** A destination could not read the disk, so the source resumed. The switch had the guest's address at the destination, and clients waited 36 s or more.

**Cause.** A destination announces the guest just before it asks QEMU to run it, which saves the clients time. A source that resumed announced nothing.

**Fix.** A process that has given its guest up, or suspended it, announces it as soon as it runs there again.

**Test.** `resumed-guest-is-off-the-network`.
