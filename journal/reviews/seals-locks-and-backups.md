# An independent review of the fixes to the seal, restores, lock ids and the operator's tools

It is of 9852167, on real processes. "The older programs" are those of 32b8a07. No data was lost, and no VM ran twice.

## What broke

All three are in the wait for the first host after a restore.

- `slow-store-takes-no-change-after-a-restore`: the 8 s are counted only while the store is prompt. With 0.9 s for an answer, and the
  hosts away, a revocation is never taken. The older programs took it.
- `revoked-certificate-gets-in-on-an-old-disk`: nothing waits after a rollback, so the thief gets in before hosts that are well.
- `stale-host-lets-a-revoked-certificate-in`: a host that never heard of the revocation ends the wait.

## What held

Each was run once.

- **The seal.** An expired signer proved a rollback, and brought a revocation back, on a store that had been restored before.
  The forgeries of `expired-key-forges-a-seal` failed.
- **The wait for hosts.** After a restore with three sound hosts, a thief who called in a loop changed nothing.
- **The lock id.** A host lost both its directories in the reboot between two restores. With a wrong `--run-dir` its agent was refused,
  and so was `vm recover`. With the right one it got in. With the kept id erased too, the fence that the refusal asks for kept the VM and its data.
- **Backups.** Of five at once to one name, one succeeded and four were refused, in each of four rounds, and no draft was left. One such
  backup was restored. A dangling link was refused, and a full disk left nothing behind.
- **The authority.** Eight commands at once in a new, deep folder made one authority. The script of the power cut passes.
- **Key files.** The key, the certificate and the authority of every program were made empty, cut in half, filled with zeros and removed.
  No program died. Nor did one when its peers restarted, or a VM moved, while its key or authority was empty.
- **Waiting commands.** 110 commands that undid each other went to two controllers in turn, with different monotonic clocks, a slow
  link to the store and a restart. None was wrongly refused. The script of the clock's step passes.
- **Late tallies.** A new planner counted nothing twice: after migrations, a crash, a name used again, a drain and a restore.
- **Repeated revocations.** Eight at once left the record as it was. An older lift was refused, and a new one taken.
- **Recovery beside a queued migration.** The VM was missing, or running; its agent or process was frozen, or its host fenced. Each time it ran once
  with the earlier journal, kept a new write through a crash, and could go back to the other journal.
- **The alerts.** Their two scripts pass. The rules were read, and no new case was written.
- **Upgrades.** Each program was upgraded in turn while a VM moved and was written to. A rollback to a disk of the older programs was
  noticed, and their backup was restored, with new agents and with old ones. An old controller does not believe a sealed position, as the
  journal says. It kept the hosts out and changed nothing, and the new one then noticed the rollback.

## Tests

Both new tests of the controller fail with their fixes taken out, and `test_a_lock_id_that_the_store_has_lost_hides_no_vm` fails on the older programs.
Every changed test is as strict as before:

- The incident that expected status 4 from `vm recover` expects exactly 1, and fails on the older programs.
- `restore-brings-a-revoked-certificate-back` waits for what its sleeps assumed. So it no longer depends on a host hearing within 5 s. Its verdict is the same.
- `rig/bad_erasure.py` stops the joiner a little sooner. The five scripts that used it all still show their bugs on the programs from before 7b2923e.
- The simulator's trial of mistakes with the store excuses a waiting VM in fewer cases, and in no new one. This was read.
- The controller's rig gives its controllers one monotonic clock, which the new test overrides. Three scripts are no longer expected to fail, and one new one is.

## Leads

- A controller that starts again after a rollback, just while its key is empty, exits with 1. systemd would restart it.
- A backup with no host in it makes no change wait, since no host is unaccounted for. This was only read.
- The kept lock id is not synced, names no cluster, and is not written again if the disk was full. This was only read.
- Status 1 in cli.md does not list a `vm recover` that started only some. "Upgrading" in install.md does not say that an old controller
  logs `unproven_rollback` for what a new one has signed.
