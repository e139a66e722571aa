# Stopping a migrating guest got its destination avoided

Found by an independent check of the record of clients' requests.

**How it showed.** After `baton vm stop` of a migrating guest, the sound destination was `avoided`, with a false last failure. A crash of the source's process did the same.

**Cause.** Every attempt that ended as `peer_lost` was held against its destination.

**Fix.** An attempt is not held against it if the source's process died, or if the VM is being stopped or deleted.

**Test.** The script of this name.

The same record had a migration that was "waiting for  to clean up", in the moment between its last host's cleanup and its end. It now names no wait then. That has no test.
