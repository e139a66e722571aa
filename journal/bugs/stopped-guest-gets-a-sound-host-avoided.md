# Stopping a migrating guest got its destination avoided

Found by an independent check of the record of clients' requests.

**How it showed.** After `baton vm stop` of a migrating guest, the sound destination was `avoided`, with a false last failure. A crash of the source's process did the same.

**Cause.** Every attempt that ended as `peer_lost` was held against its destination.

**Fix.** An attempt is not held against it if the source's process died, or if the VM is being stopped or deleted.

An independent test of that fix found the same when only the source's QEMU died. The source's own report of that is now excused too, but it is a race, and **stays open**:
the destination may report the source's abort first, which does not carry the excuse, or the source may have lost track of the attempt. To excuse the second as well left 1 run of 8 failing, and would have excused some silent destinations, so it was not kept.

**Tests.** The script of this name, and `crashed-qemu-gets-a-sound-host-avoided`, which is expected to fail.

The same record had a migration that was "waiting for  to clean up", in the moment between its last host's cleanup and its end. It now names no wait then. That has no test.
