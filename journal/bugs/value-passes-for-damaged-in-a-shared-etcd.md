# A sound value passed for damaged in a shared etcd

A value whose last twelve bytes began like a checksum could be written, but never read. A read of it had no outcome, and a listing
that met it began again for ever. A journal holds a guest's bytes, so its VM could not have started again, nor a backup have ended.

Values in a shared etcd have no checksum, but the client looked for one there too.

It now looks only in Baton's own store.

`SharedEtcdTest.AValueThatEndsLikeAChecksumIsNotTakenForDamaged` shows it. The fix costs nothing.
