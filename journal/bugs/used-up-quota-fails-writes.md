# A used-up quota fails a guest's writes

**How it shows.** A write that finds the storage full pauses the guest until there is room. One that finds its quota used up gives the guest an I/O error,
on which its filesystem may turn read-only. The guest is told, so no write that it takes for synced is lost.

**Cause.** QEMU's `werror=enospc` pauses only for `ENOSPC`, and a quota gives `EDQUOT`.

**Options.** Only the last was built.

| Option | Verdict |
| --- | --- |
| `werror=stop` | QEMU would try a failed flush again, [which then succeeds](../syncing-disks.md) though the writes are gone |
| Pause the guest at QEMU's event | The guest has had its error by then |
| Relay writes, as syncs are relayed, and change the error | Each write would cost what a relayed sync does, about 25 µs more |
| Preload a library into QEMU that changes the error | Chosen, once [such a library](../naming-dirty-pages.md) was there for migrations. A QEMU that is linked statically ignores it |

**Test.** `test_a_write_that_finds_no_room_succeeds_once_there_is_some[EDQUOT]`.
