# A recovered guest booted from a disk that it had left

**How it showed.** A guest was given another disk with `vm set`, and wrote to it. Its host and the store were lost, and `vm recover` booted it from the backup's disk. Found by an independent test of storages.

**Cause.** The claims told of a later stop or start, but not of a later spec.

**Fix.** A real guest's claim has its whole spec. Before a recovered guest boots, its host reads the last claim. If that is later than the backup and differs, the record takes its spec. If the controller finds that spec invalid, the guest is left stopped.
This holds for a guest that is recovered as stopped too, and ends as soon as an operator sets the spec. [The options](../old-wishes.md).

**Test.** The script of this name, `GuestWithAnotherSpec` and `tests/qemu/test_restore.py`.

**Cost.** A claim grows by the text of the spec. Earlier versions skip the field. A claim that they wrote has none, and its guest gets the backup's spec. Beside a controller of 7f6ed569, a guest whose spec has changed waits until that is upgraded or the guest is stopped.
