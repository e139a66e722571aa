# A slightly wrong index in one database skips a write

This is still open. If the index of the last entry that a database holds goes bad in its lowest bits, and still lies within the
log, its member may found the store. etcd then skips a few entries, or applies some twice, and the others copy the result. An erasure
whose key changes into another key that exists goes unnoticed too.

etcd writes both without a checksum. [Values that are impossible](damage-outside-the-values-spoils-all-three.md) are noticed.

We looked for a second source of the index. The log does not say which revision an entry made, and etcd also saves the index at
entries that write nothing. The database's earlier header gives only a lower bound. What remains is for each member to replay its
own old copy before it deletes it, and compare, which has not been built.

The reproduction of this name shows it, and is expected to fail.
