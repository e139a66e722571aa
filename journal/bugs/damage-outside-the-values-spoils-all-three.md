# Damage outside the values still spoiled all three disks

One bit went bad in the record of an erasure, and the erased key came back. One went bad in the index of the last entry that the
database holds, and etcd skipped every entry from then on. Each time that member founded the store, and the others copied it.

etcd writes both by itself, so they have no checksum.

The check of a database now also requires that each erasure since the last compaction names a key that existed, that the index is
there and is not beyond the log, and that no compaction has ended before it began.

`DamageTest.ADamagedErasureBringsNoKeyBack` and `DamageTest.ADatabaseThatClaimsMoreThanItsLogHasDoesNotFoundTheStore` show it.

Cost: a check holds about 16 bytes for each key. [Damage that leaves them possible](slightly-wrong-index-skips-a-write.md) was fixed later.
