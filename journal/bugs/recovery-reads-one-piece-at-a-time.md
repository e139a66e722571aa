# A recovery read its checkpoint one piece at a time

**How it showed.** At 80 ms a read, a VM of 512 MiB was down for minutes. On a sound disk, 6 GiB took 11 s where it had taken 4.
A review of that fix found it.

**Cause.** [A fix](hung-checkpoint-keeps-a-host-from-draining.md) had all reads go through one `baton-disk`.

**Fix.** Each thread has its own, so they read side by side as before.

**Test.** The script of this name.

**Cost.** A large VM starts up to one process for each core while it recovers.
