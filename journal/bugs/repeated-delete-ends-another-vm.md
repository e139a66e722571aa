# A deletion that was repeated across a change of disks ended another VM

An operator deleted a VM that was missing on an old store disk. While the command was retrying, the right disk was
mounted, on which the name belonged to a newer VM. That one was ended.

`DeleteVm` named only a name, and an idempotency key does not outlive its store.

`DeleteVm` must now quote the VM's etag, and is refused unless the VM's id and the store's generation are those in it.
The command line reads the etag at once or not at all, since a read that waited would only move the race. We went
through the other requests too. `RemoveHost` must name the run. `StartMigration` may name the VM, and the calls that
lift cordons and revocations may name a moment; the command line always does. A host's `REMOVE` and `STOPPED` name their
epoch.

The script of this name now holds up the read of one command and the write of another.
`tests/control/late_request_test.cc` has a test for each call.

Clients of `DeleteVm` and `RemoveHost` must send an etag. Without `--etag`, `vm delete` and `host remove` exit with 5 if
no controller answers at the first try. Each of these commands makes one more read.
