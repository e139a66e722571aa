# A hung data disk made a new host too late after a restore

**How it showed.** A host that the backup lacked called at once, and was told to start its agent again. Its data disk hung, so that
took 9 s. Its VM's name was given out meanwhile, and two VMs ran under it. A tester of restores found it.

**Cause.** The old agent waited 6 s for the threads that write to the disk, and the new one 3 s before it did without the disk.

**Fix.** An agent that is about to start again waits only 0.3 s for its threads. The next one copes, as it does after a kill.

**What is left.** The new agent still waits 3 s, out of the nearly 8 s that Baton gives it. Beside two silent controllers that can be too
late, and it then counts as a host that stays away. Controllers could share a note of each host that they have sent back, and wait for
those. That was not tried.

**Test.** The script of this name, also with `--recover`.

**Cost.** On a slow disk, the last position that the old agent was given may not be written. No position is confirmed until it is synced.
