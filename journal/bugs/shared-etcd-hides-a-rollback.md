# Another tenant's writes hid a rollback

A shared etcd was restored from a snapshot, and another tenant wrote before Baton did. Every host held proof of the lost
writes, but none was believed. A VM ran twice, and the real copy was later killed.

A timeline was taken to last until the revision before the next began. The other tenant had used up the revisions that
the hosts' proofs named.

In a shared etcd, the write that begins a timeline records the revision of Baton's last write before it, and is
conditional on that being the last. If the condition fails, a controller that has had no break is still writing in the
timeline, so there was no rollback, and the timeline is begun as before.

The reproduction of this name shows it, and so does `AnotherTenantsRevisionsDoNotHideARollback`.

A timeline has a new field, `ended`. Beginning one beside busy controllers can take one more transaction.
