# A guest that never started took a running guest's read-only disk

**How it showed.** One `vm create` lacked `,readonly`. QEMU's lock refused it, but the guest that was reading the image could then neither
move nor restart. Found by an independent test of real guests.

**Cause.** The owner's link was made while the command line was built, and was never taken back. Readers had no record.

**Fix.** Records are written only once QEMU has built the machine, and the guest runs only after that. They are taken back if another VM
turns out to have been quicker. Readers are recorded too, and keep writers out. An arrival writes nothing until it runs. See [What opens a
disk](../what-opens-a-disk.md).

**Test.** The script of this name, and `tests/qemu/test_images.py`.

**Cost.** To write an image whose readers are deleted, an operator must remove their records.
