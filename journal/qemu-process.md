# A VM process for QEMU

## Where it stands

`baton-qemu` runs the shared handover over an unmodified QEMU 10.0.2, under emulation. With a test in place of both agents, it boots a guest,
moves it, undoes pauses, gives up, is reinstated, and outlives its agent. It passes 14 of the contract's 16 tests; the other two need
throttling. The guest is a small Multiboot kernel that checks its own pages. No Linux guest has been run, RAM has not been compared in full,
and no pause has been measured. `tests/qemu` skips those tests unless `qemu-system-x86_64` on the path is version 10 or later.

No host offers the backend, and it is not installed. Before one can:

- Agents must carry its stream. `Outflow`, `Arrivals`, `DeviceWatch` and `Readiness` count streams from the spec's devices, and this VM has one
  stream and no device. Its dirty log is empty, and its only estimate is QEMU's, which is stale while QEMU is parked.
- It cannot throttle, and ends an attempt that asks it to. It takes no real-time priority, and does not check the host's memory.
- It has no KVM, vCPUs, disk, NIC or devices, and its machine type is not pinned. A controller does not check `QemuSettings`.
- Stop-copy is buffered without a bound. A QEMU that hangs is not noticed, and a `cont` that is always refused is repeated for ever.
- The set-up scripts do not install QEMU 10.

## No return path

The plan was to carry QEMU's return path between the hosts, exactly once across a change of link. With Baton's own `stop`, none of it is
needed. The acknowledgment is never given, so the destination throws it away. The last message, SHUT, says only that the destination has
loaded, which Baton checks by the digest. So the source's process writes that itself.

## Undoing a pause

A stopped guest needs no acknowledgment, so QEMU switches over if its migration thread ever runs while the guest is stopped and little is left
to send. The test makes 10 migrations with 3 undone pauses each, at a load of 100 to 200 on 32 cores.

| Parked means | Running means | Runs that failed |
| --- | --- | --- |
| The socket's queue is full | The event RESUME has come | 5 of 8 |
| A thread is blocked in `sendmsg` | The same | 2 of 8 |
| The same | `cont` has been answered too | 0 of 33 |

In all but one of those failures QEMU had begun its switchover, which ends the attempt; the other was a timeout whose cause was not seen. We
first blamed the queue: a full one does not show that the thread has come back to write. That was at most part of it. We then inferred that
QEMU sends RESUME before it changes its run state, so that a read just after the event finds the guest still stopped. The queue was not tried
again with that fix. It has another fault, though: after a partial read, the thread may stay blocked while the queue is no longer full.

The handover gained one method, `Sender::trouble`, for an attempt that fails while its guest is well.
