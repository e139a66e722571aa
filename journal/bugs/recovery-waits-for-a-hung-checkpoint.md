# A recovery waited for ever for a checkpoint

**How it showed.** A VM died on a host whose data disk hung. It stayed `starting`, though its journal alone would have brought
it back. A tester of the core found it.

**Cause.** The VM's only thread read the checkpoint with no limit, even if the journal named none.

**Fix.** Each read is made on another thread. After one that takes 2 s, the VM boots and replays its journal.

**Test.** The script of this name.

**Cost.** A thread and a copy for each 64 blocks of a checkpoint that is loaded.
