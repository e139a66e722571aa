# A backup copied a bad erasure

**How it showed.** One bit went bad in one member's record of an erasure, so that it named another VM. A backup from that member exited with 0, and
lacked that VM. A tester of the store found it.

**Cause.** The backup checked the database only in itself, and an erasure has no checksum.

**Fix.** It asks the member whether any key that the snapshot erases has outlived that erasure. etcd answers from its index in memory, which the
damage does not reach. If one has, the backup takes another member's database.

**What is left.** If the snapshot's revision is compacted before the question, it is asked of the present. That misses a key which has really been erased meanwhile.

**Test.** The script of this name, and `DamageTest.ABackupHasEveryKey…`.

**Cost.** One read for each thousand keys that were erased in the last minute.
