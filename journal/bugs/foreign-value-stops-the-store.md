# One foreign value stopped a store of three sound disks

**How it showed.** A review of [the fix for wiped checksums](joiner-copies-a-wiped-checksum.md) put a note that was not ASCII under a key of its own. Every member
called its database damaged, and the store stayed down.

**Cause.** That fix refused any value with no checksum that was neither text nor a message, under any key.

**Fix.** It does so only under the keys that Baton writes.

**Test.** The script of this name.
