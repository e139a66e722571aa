# The runbook and install.md, followed as written

A tester followed them on 32b8a07, with the packaged settings, one user for each service, and mostly three members, two controllers and two
to five hosts. Guests wrote throughout. After each step a checker asked that every guest confirms writes, that none had gone back on one, and
that none ran twice. "Soak" is three runs of 170 s, of procedures at random, each with a kill or a pause of some program in its middle.
No confirmed write was lost, and no VM ran twice. Each bug that is named has since been fixed, and has a file in [bugs](../bugs).

| Procedure | Plainly | With a fault |
| --- | --- | --- |
| Installing; `--create` | Held. Also with a read-only root, and with `lost+found` in hosts' data directories | Not tried |
| Replacing a certificate, all roles | Held, also once the old ones had expired; the web page follows | Held after expiry of each role, and with a missing, half or mismatched file. **BROKEN** by an empty one: `empty-key-file-aborts-a-program` |
| Upgrading (same version, files replaced) | Held | Held with a restore while the replaced programs ran |
| Upgrading from 0e7fac4, and then restoring its backup | Completes, but **misleads**: `upgrade-tells-old-controllers-the-store-is-wrong` | Held with power cuts of a half-upgraded store and a fence among old agents. No writes while the only new controller is down |
| Rebooting a host | Held | Held (soak) |
| A stuck drain; a slow drain (drain again with other settings or limits; undrain) | Held. The two drains' limits add up: 1 and 4 gave 5 at once | Not tried |
| A dead host | Held | Held (soak) |
| An agent is refused (wiped run directory; another machine after a fence) | Held | Held with controllers restarted (another machine) |
| Retiring a host, and using it again | Held | Held (soak) |
| Renaming a host (fleets of 1 to 5; renamed back; restored to before) | Held | Held (soak). With a migration open, `vm adopt` is refused for 30 to 40 s while guests' writes wait, and the VM is listed `in_doubt`; the runbook does not say so |
| Status 78 | Held | Not tried |
| A stolen certificate: host, controller, store-client | Held | Held (soak). **BROKEN** once a member's machine is replaced: `replaced-member-forgets-revocations` |
| A stolen certificate: a member's | **BROKEN** in the order written: `runbook-revokes-the-new-certificate` | Not tried |
| Replacing an authority, both | Held | Held with a member killed in step 2, and a power cut after step 3 |
| Backup | Held, also of a full store and a stock etcd. **Misleads** without `--store`: `backup-copies-the-local-cluster` | Held (soak) |
| Restore; to a stock etcd and back; into a store made without `--store-only`; `vm adopt` | Held | Held (soak). Into too small a quota it logs the quota, but ends with "did not answer"; it works once that is raised |
| `vm recover --all`, `vm end` after a restore | Refused while a host was away, as written | Held with both controllers, or the agent, killed at the command |
| Hosts are awaited, steps 1 and 3 | Held | Held: 12 cases of most voters lost, with controllers restarted before, between or after |
| `unproven_rollback` | Held | Not tried |
| An empty store with no backup | Held | Held (soak, once) |
| Moving a host to another cluster | Works, but the new cluster logs a false `unproven_rollback`, since `.store-position*` stay. It also omits `host remove` on the old cluster | Not tried |
| Replacing an etcd member | Held (but see the revocations above) | Held (killed while joining; soak) |
| A member is gone for good (new address; two members; three again) | Held | Held with a power cut in step 4 |
| `--accept-data-loss` | Held | Held with a power cut as it started |
| `BatonStoreMemberDown` | Fires for a stopped member | **BROKEN** for one that is cut off: `cut-off-member-raises-no-alert` |
| The store is full | Held | Held with a power cut after the first member |

Not followed: a real systemd and `apt-get install`, a handover in doubt, a wrong clock, a VM that cannot start, `--earlier-journal`, caps and
damaged disks.
