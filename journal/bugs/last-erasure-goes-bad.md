# Damage to the newest erasure went unnoticed

**How it showed.** The store's last write erased a key. One bit made that another key, the member founded the store, and a
confirmed key was gone. A tester of the store's fixes found it.

**Cause.** The file `erasures` holds those of its own revision too, but only earlier ones were compared with it.

**Fix.** They are all compared.

**Test.** The script of this name.
