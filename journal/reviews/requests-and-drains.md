# An independent review of the fixes for late requests, migrations and drains

## What broke

- A late request undid a newer change, for every call that quoted nothing, and for `StartMigration`. A `Cluster.etag`
  outlived a rollback that no host had shown. Fixed: [late-change-undoes-a-newer-one](../bugs/late-change-undoes-a-newer-one.md).
- `baton migrate` sent no etag for a VM that it had not found, so a late try could move a later VM of that name. Fixed.
- `vm delete` and `vm end` took a restore for success. [Fixed](../bugs/delete-succeeds-though-a-restore-lost-it.md).
- A host's lists of copies were not ordered. [Fixed](../bugs/late-list-of-copies-replaces-a-newer-one.md).
- One drain could pass 4 MiB. [Fixed](../bugs/one-drain-is-too-large-to-show.md).
- A cluster that was created again counted runs from 1 again. Every first run now takes a random step.
- A regrowth of 15 TiB was accepted, and migrating the VM made its device fill the source's memory. The fix for
  `small-vm-overfills-its-destination` refuses such a VM at boot.
- A failed migration from a cordoned host still moves a VM that is down.
  [Open](../bugs/failed-migration-from-a-cordoned-host-moves-the-vm.md).

## What held

On real processes, each of these VMs was migrated, and none was restarted or left standing: timers of a nanosecond; 64
rules on each of 16 to 256 devices, packed and not; regrowths of 128 MiB to 6 GiB every millisecond; 64 rules that fire
at each pause, or each acknowledgment; shrinking and regrowing at once; empty state; devices that take 10 s to stop and
to resume; and a guest that writes without limit. While a device makes gigabytes of new state, an audit of its guest
goes unanswered, but the guest runs.

These were only read, and nothing was found: one outcome for each key; the etags of deletions, recoveries and fences; a
longer deadline; `EXPIRED`; too large a change; `OUTCOME_LOST` and paused drains; the exit status of a drain; cordons that
are never replaced; `incompatible`; the stored progress; a record with no owner; a migration that releases its VM; the
caps; and a cordoned destination. The forecast and the alert were judged by their tests alone.

## Tests that were changed

- `refused-delete-ends-the-vm.py` and `refused-delete-ends-a-later-vm.py` had become weaker. The command now reads an etag
  first, so the slow controller held that read, and never saw the deletion. Both now give `--etag`, and still pass.
- `ADrainBesideTenantsFinishesAndTheyKeepAQuarter` no longer demands a time left, and the tests of the least time left
  are gone. Those figures were withdrawn. Any time that is given is held to the same fifth.
- Without `--control`, `late-fence-hits-the-next-run.py` ends in a usage error. Its control has the real trigger.
- The journal checker lets a copy confirm only what its journal held when that was set aside. The simulator's client and
  operator, and the audit's rules for repeats, progress and `incompatible`, are stricter than they were.
- `Rig::call` adds a fresh etag, so a test of a stale one must pass it, as those of late requests do. The other changes to
  the control, simulator, incident and workload tests follow a changed rule, and are as strict.

The simulator's operator sends no `Cluster.etag`, so only directed tests cover the order of such calls.
Three incident tests expected run 1. They now compare each host's run with the one that it began with.
