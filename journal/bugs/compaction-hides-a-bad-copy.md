# After a compaction, an uncompared copy founded the store

**How it showed.** A joiner had copied the leader's bad erasure, a compaction removed that from the leader, and the power failed
before the comparison. The joiner founded the store. A tester of the fixes to the store's members found it.

**Cause.** An uncompared copy was passed over only while some member was damaged.

**Fix.** Of two equal logs, the compared copy ranks first. An uncompared one with a longer log still founds: to pass over it
would lose a confirmed write beside one old disk. [It is now compared first](longest-log-has-a-bad-copy.md).

**Test.** The script of this name.
