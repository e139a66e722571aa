# A guest boots over another base

**Found by** independent tests of importing from libvirt and of migrations.

**How it showed.** After a newer image had taken a base's name, `vm restart` exited with 0 and the guest read that image's blocks among its own. A drain advised the same step. A base that was written over did not stop a move.

**Cause.** Nothing remembered which base an overlay had been run over. A running guest compared only a base's inode and size, `vm restart` did not ask it, and every replaced image got the same advice.

**Fix.** [Each overlay has a record of its bases](../remembering-bases.md), with which every boot and destination compares. The source compares before each attempt.
`vm restart` asks the guest's process, which runs the checks of a boot on whatever has the names now. The advice for a base or a written disk is to put it back, and says where the process still has it open.

**Tests.** The last three of `tests/qemu/test_bases.py`; `restart-boots-over-a-replaced-base`, `advice-for-a-replaced-base-corrupts-the-disk` and `guest-moves-over-an-overwritten-base`.
