# The repeat of an overlay's import was refused

**How it showed.** In an independent test of [the fix for repeated imports](import-deletes-the-disk-of-the-vm-it-made.md), the same command with the same key exited with 2 if the disk had a backing file.

**Cause.** A disk's bases change the mark on its machine type, and a repeat set that mark before it had the bases.

**Fix.** It sets the mark afterwards.

**Test.** The script of this name.
