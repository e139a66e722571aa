# A controller keeps its revocations on its own disk

**The problem.** A restore takes back the revocations since the backup. Hosts kept a signed list, and a running controller handed itself one in its
environment. With the controllers stopped and the hosts away, [a stolen certificate worked again](bugs/revoked-certificate-works-until-a-host-attaches.md).

| Option | Result |
| --- | --- |
| Wait longer for hosts before making a change | Any limit runs out, and with none nobody could fence dead hosts |
| **A file in a state directory,** synced before a change is confirmed and enforced from the start | Chosen. It replaces the environment variable |

- **The list is enforced before the store has it again.** The variable was only written back to the store, so calls were answered in between, and for as long as the store was full.
- **A thread writes the file.** A hung disk then holds up only `revoke` and `lift`, which fail after a second so that the command line tries another controller.
- **A damaged file is logged and ignored.** To refuse to start would turn one bad disk into an outage, though the store and the hosts nearly always have the list.
  It has a checksum, since a changed name would revoke somebody else.
- **The directory has a default.** An operator's `controller.toml` outlives an upgrade, so a required flag would have stopped every controller.

**What we missed at first.** Nine scripts stop the controller so that only hosts have the list. Eight went on passing, but could now do so through the controller's
file. They empty its state directory too.

**What no rule can end.** If every holder of a revocation is lost or away, the cluster equals one that never had it. The runbook says to revoke again before opening the API.

## Also assumed of etcd and OpenSSL

- **OpenSSL 3.6** calls `ex_data` hooks on a session that is half built, and ours crashed there. Baton now defines `SSL_new`, and sets the session up afterwards. With conda-forge's
  3.6, `baton up` of dec5fe2 fails, and this version drains six VMs over TLS. Our first try proved nothing: the channel's newest is 4.0, whose libraries have another name, so Debian's were loaded.
- **`Maintenance.Status`** is for root alone in some releases of etcd. To probe every stock etcd by a read would lose the leader's name and the alarm, so the client does that only once it is denied.
  That was tested behind a proxy that denies the call, and on no such release.
