# Guests from before the upgrade lacked the new protection of their images

**How it showed.** An independent test of [the fixes to disks](../what-opens-a-disk.md) upgraded a cluster under running guests. One moved onto a
replaced base image. Another moved and was stopped, and a second guest then overwrote its base image.

**Cause.** An old `baton-qemu` names no files, and its destination took any QEMU's lock for the source's. And only a boot recorded a reader.

**Fix.** The source's agent reads the old QEMU's open files from `/proc`, and adds them to the handover. A guest's records are completed by a
thread once it runs on its destination.

**Test.** `guest-from-before-the-upgrade-arrives-on-another-disk`, `upgraded-guests-images-are-given-to-another`, and `tests/qemu/test_images.py`.
That has one expected failure: an old guest's kernel that is replaced by a file which existed before the guest started.

**Since 0.4.0** the older program is [refused](../retiring-old-programs.md), and the tests that ran it are gone.
