# A guest stood still long after its migration had failed

**How it showed.** A migration was reported FAILED, and its guest then stood still while its device worked through that
migration's queue. A second migration waited behind the same queue, past its deadline.

**Cause.** The unbounded queue of [regrowth-storm-kills-the-vm](regrowth-storm-kills-the-vm.md). A guest is held back
while a device that it writes to is behind.

**Fix.** The same: at most one change is unanswered, so at most one is left when an attempt ends.

**Tests.** `failed-migration-leaves-guest-stopped.py`.
