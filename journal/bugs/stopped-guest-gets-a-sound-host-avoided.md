# Stopping a migrating guest got its destination avoided

Found by an independent check of the record of clients' requests.

**How it showed.** After `baton vm stop` of a migrating guest, the sound destination was `avoided`, with a false last failure. A crash of the source's process did the same.

**Cause.** Every attempt that ended as `peer_lost` was held against its destination.

**Fix.** An attempt is not held against it if the source's process died, or if the VM is being stopped or deleted.

An independent test of that fix found the same when only the source's QEMU died. It had two causes. The destination could report the source's abort first,
which did not carry the excuse. And the planner opened a second attempt before it knew of the death, which the source ended with words that blamed nobody in particular.
With only the first fixed, 7 runs of 10 on a busy machine still showed it. Now an abort carries the excuse, and so does every ending that is about the source alone:
it has no process, has restarted, or is unreachable.

**Tests.** The script of this name, `crashed-qemu-gets-a-sound-host-avoided` and `BlockersTest.ASourceThatRestarts…`.

The same record had a migration that was "waiting for  to clean up", in the moment between its last host's cleanup and its end. It now names no wait then. That has no test.
