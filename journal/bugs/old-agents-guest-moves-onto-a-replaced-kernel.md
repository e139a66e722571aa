# A guest under an agent of 0.2.0 moves onto a replaced kernel

**Open.** It is what [the fix for upgraded guests](upgraded-guests-lack-the-protection-of-their-images.md) left. The guest runs on, and boots the other kernel when it next resets.

**Why no fix is possible.** Such a source names no files, and QEMU holds no lock on a kernel. So to the destination, a kernel that was replaced after the guest booted looks like
one that was installed before. To refuse both would keep every such guest on its old host. Upgrading that host's agent, which stops no guest, ends it.

**Test.** `test_a_guest_under_an_agent_of_the_last_release_does_not_move_onto_another_kernel`, which is expected to fail.

**Since 0.4.0** the older program is [refused](../retiring-old-programs.md), and the tests that ran it are gone.
