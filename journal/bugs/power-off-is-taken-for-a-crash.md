# A guest's power-off was taken for a crash

**How it showed.** With the storage away, it left a `vm_crashed` event. With the agent down, and the host dying next, the guest
booted again. Found by independent tests of real guests.

**Cause.** The fact had one way to travel: from the process to the agent, to the storage, and only then to the store.

**Fix.** The process writes its own end to the storage. An agent that cannot reach the storage tells the store, which sets the
record's power to `SHUT_DOWN`.

**Test.** `clean-poweroff-without-storage-is-logged-as-a-crash`, `tests/qemu/test_unseen_ends.py`.

**Cost.** None. If agent, storage and host all fail, the fact is nowhere, and the guest boots.
