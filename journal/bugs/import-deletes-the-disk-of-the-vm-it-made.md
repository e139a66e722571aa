# An import deleted the disk of the VM that it had made

**How it showed.** An independent test of imports removed the token file's folder while the controller was slow. The VM was created, and the import deleted its disk.
A review of the design found a second form: a repeated import advised removing the running guest's disk.

**Cause.** Every error but two was taken for a refusal, and only a name tied the files to the VM.

**Fix.** Copies are removed only after a controller's own refusal, or before anything was asked, and only if the store lists no VM that has them.
The name is looked up before any file is. A file that is in the way is said to be its VM's, or nobody's, by the same list.

Copies that stay would have blocked the repeat which the error advises. So a repeat uses a copy that still equals its original, unless another import has it locked.
If the VM exists, a repeat with the first command's key gets that command's outcome.

**Cost.** Those two rare paths list every VM, once for each file.

**Test.** The script of this name, and five tests in `tests/qemu/libvirt/test_import_files.py`.
