# A count of the keys missed a swap

**How it showed.** The store's own rules listed it: damage that takes one key away and brings another back leaves the count right.

**Fix.** Each check of a live database notes a hash of its keys and their revisions, which later checks compare at that revision. A store of one now makes those checks too. It serves on, but marks its copy, since the next compaction takes the proof away.
A backup asks etcd's index for each key of the snapshot.

The hash cannot come from etcd's memory, as the count does: even a listing of keys alone reads the file.

**Cost.** A store of one spends up to 2% of a core on checks. A backup makes one more call for each thousand keys.

**Left.** If a compaction passes the last check's revision, or a backup's, only the count holds. A value that was damaged before 0.2.0 still gets a checksum, since nothing says what it was.

**Test.** `SwappedKeyTest`.
