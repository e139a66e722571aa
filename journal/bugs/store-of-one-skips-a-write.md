# A store of one member started without a confirmed write

**How it showed.** Its index of applied entries went bad. The member logged the damage, started all the same, and answered
without the last write. A tester of the store's fixes found it.

**Cause.** A store of one ignored all damage, since clients check each value. They cannot notice a missing write.

**Fix.** It stays down. An exception for bad values [was a mistake](store-of-one-forgets-a-renamed-key.md).

**Test.** The script of this name.

**Cost.** A damaged store of one stays down until an operator restores a backup or accepts the loss.
