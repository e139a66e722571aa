# Adoptions, deletions and the wait for new hosts

It is of aa0248a, on real processes. Each script passes with `--control`. The causes come from reading the code.

| Script | What happens | Showed |
| --- | --- | --- |
| `long-listing-uses-up-the-wait-for-hosts` | The 7 s for new hosts run while a controller reads the store, which takes 10 s in a large fleet. With no other fault after a restore, **a name is given out twice** | 4 of 4 |
| `hung-disk-delays-a-new-host` | A new host calls at once, is told to start again, and needs 9 s on a hung disk. **A name is given out twice, or a VM runs twice** | 5 of 5 |
| `silent-controller-holds-a-restarted-new-host` | A new host whose agent restarted during the outage waits 16 s for one silent controller, and not 2 s. **A name is given out twice** | 3 of 3 |
| `restarted-controller-drops-an-adoption` | An accepted adoption of a paused copy is forgotten when a controller starts. `vm end` is then accepted, and **a confirmed write is lost** | 3 of 3 |
| `deleted-vm-runs-on-after-a-second-restore`, `deleted-vm-outlives-its-adoption` | `vm delete` exits with 0, and the VM runs on, on the host that its record named | 3 of 3 each |
| `long-page-keeps-a-controller-from-starting` | On a link of 10 Mbit/s to the store, a restarted controller begins its listing again for ever | 3 of 3 |
| `agent-ignores-a-stop-as-it-starts-again` | An agent loses a SIGTERM that comes while it starts itself again | 3 of 3 |
| `deletion-hides-a-slow-handover` | A pause of 2.6 s is never reported if the VM is deleted before its dead source is fenced | 3 of 3 |

## What held

- **Twelve random runs of an operator**, three on a stock etcd: 152 restores of 61 backups, 37 held handovers, 135 adoptions, 20 endings, 23 recoveries and 10 fences, among
  stopped agents, power cuts and restarted controllers. No VM ran twice, and none of about 1,300 writes was lost, except by a VM that died around a restore.
  In 179 lulls the metrics were right, and every dry run agreed with its drain. In 19 looks amid the faults, the metrics agreed with the lists.
- **The runbook, once each:** `unproven_rollback`, by a backup and a restore; moving a host to another cluster; a full store, with a backup, an emptied member, a larger quota and a power cut.
- **Replacing every certificate but the operators'**, twice. The metrics followed, those of the store within 70 s.
- **A store that was lost for 50 s**, with the controllers running, stopped or paused. New hosts were back within 3 s of the restore.

## Runs that failed, or showed nothing

- Five of the twelve random runs stopped at a failed check. Three met the lost SIGTERM. In two the script would not cancel a queued migration of a missing VM, as the refusal of `vm delete` told it to.
- The first form of `deleted-vm-runs-on-after-a-second-restore` showed nothing in two runs, since a process keeps its lineage until it moves or restarts.
- The first form of `long-listing-uses-up-the-wait-for-hosts` had 80 MB of drains behind a narrow relay, and its controller never served, twice. With 30 MB on a shaped link of 100 Mbit/s it did.
- A form of `silent-controller-holds-a-restarted-new-host` in which only one controller of two is ever paused showed the bug in one run of four. Why the others passed was not traced. A fifth was cut short.

## Leads

- Only read: the long listing also uses up the wait for lost revocations. So may a mirror that lags. In a large crowd, a new host needs two greetings where the others need one.
- With `--metrics`, an agent takes up to 2 s to start again, and mostly under 0.25 s without. That comes out of the 7 s.
- Only read: a dry run ignores the VMs that another drain has yet to move, and a copy of the same name on the only destination.
- Only read: a host that alone saw an earlier restore begins another generation when it returns, which would drop an accepted `vm end`.
- Not tried: upgrades, since no older programs were at hand; systemd and the package; the web page; the alert rules in Prometheus; revoking the store's certificates.
