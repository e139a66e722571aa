# A store of one served on with a damaged key

**How it showed.** One bad bit renamed a key of a VM's journal. No client read it, and the VM restarted without a confirmed
write. A tester of the store's later fixes found it.

**Cause.** A bad key fails the same checksum as a bad value, which a store of one left to its clients.

**Fix.** A store of one stays down for any damage.

**Test.** The script of this name.

**Cost.** It needs a backup, or `--accept-data-loss` at each start while the damage remains.
