# A guest whose storage had been detached never noticed a false fence

**How it showed.** It was [known](../false-fences.md#what-is-left) that a guest which reaches its disk and not the claims runs on. The ordinary way there is `umount -l`: open files work, and the path leads to an empty folder.

**Fix.** The process opens the storage's folder as it opens its images, and reads the claims from that if the path fails. The path comes first, since the storage may have been moved.

**Test.** `GuestsStorage.AGuestThatStillHasItsDisks…`.

**What is left.** A server that answers for the disk and not for the claims. A lease would end that guest, and also every sound one in an outage of the storage and the controllers.
