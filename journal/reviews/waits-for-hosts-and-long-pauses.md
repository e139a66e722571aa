# An independent review of the wait for revocations, of long pauses, and of the changed checkers

It is of a74ad1f, on real processes. No data was lost, and no VM ran twice. A name with hyphens is a script, and each passes with `--control`.

## What broke

- `revoked-certificate-fences-before-the-hosts`: a fence does not wait for hosts, and after a restore every host is unreachable at once. A fenced
  host then counts as heard, which ends the wait. In 0.1 s the thief fenced a host and revoked the real operator (3 runs of 3; in one it
  asked for a deletion instead). With three sound hosts and nothing frozen, its fence was accepted in 2 runs of 2. The exemption came with 4992437.
- `paused-controller-lets-a-revoked-certificate-in`: the 8 s pass while the controller is paused and can hear no host (3 of 3).
- `running-controller-forgets-a-revocation`: see the next section (2 of 2).
- `short-queues-lose-longer-pauses`: with a budget of 700 ms, some VM lost a second pause in 5 runs of 10. With 80c74ef reverted, none did in 6.
  So a lost packet does harm even with 500 ms to spare. No VM was refused.
- `long-pause-with-more-state-keeps-the-turn`: with 4 MiB to send in place of 1, the slow VM still keeps its turn for 10 s, and the easy VM
  misses its deadline (3 of 3). It did so before the fix too.

## "No fix is possible" does not stand

- "Only hosts keep the revocations." The runbook leaves the controllers running. Such a controller refuses the thief while the store is away,
  then starts again by itself and forgets. It could carry its list across.
- "Nothing tells the thief from any other operator." Whoever restores holds a certificate of the store's authority, which a stolen operator's
  certificate is not. A restore could take revocations to make, or name the one operator who is served until the hosts report. This was not built.

What is left is a rollback that nobody announces, with every controller restarted and every host that knew away.

## What held

Each was run once, unless it says otherwise.

- **Ordinary work.** After both controllers were killed, a migration, a creation and a revocation each took under 1 s. So did a creation and a revocation with one host
  of three away. After a takeover, changes took 0.1 to 0.3 s. With two hosts away, changes took 8.3 s and the wait refused none; reads and guests' writes did not wait.
  That delays `--name-is-new` too, where the runbook says "all else goes on".
- **Awaited hosts.** Every host lost its position. After a destination had died in the pause, the VM ran once and the wait ended. After a rollback
  to the middle of a handover, with the VM two hosts further on, it ran once, kept its write, and the hosts stayed awaited. By reading, the change can matter only
  if the VM is on a host that the store does not know, which limits.md admits.
- **Passing a long pause.** Thirty VMs, two thirds with tight pauses, moved beside six slow ones from the same two hosts, twice. No pause was undone, and the longest took 190 ms of 300.
- **A frozen source.** Twelve VMs with tight pauses all moved beside it, within 1.8 s.
- **A guest's commands.** Another cluster was refused by flag, by environment and in a mixed list. The local cluster's own address, and `--run-dir`, worked.

## Changed tests

- **A lost quorum, in `migration_checker.cc`.** The old check was wrong: in 510066088 two voters of five were blank and a third had not attended. That seed
  fails on the new code with the old check. The excuse asks the hosts themselves, and the bound applies again afterwards. As strict.
- **An undone pause, in the same file.** The old check was wrong: in 510071718 faults of the controllers and the store kept the pause's ending from being acted on until the deadline had passed.
  The new one is wider than that needs. Any fault of a controller since the start, however short, excuses an easy VM that loses pauses until its deadline.
  It should ask for a fault after the last attempt ended. That seed now takes another course and passes with the old check too, so nothing pins the change.
  Neither excuse was needed once in 150,000 migrations with faults.
- **`store_mistake_trial.cc`.** The old trial was wrong: in 520001260 and 520230150 it moved a VM before its own calls had lifted the cordons. The new one is
  stricter: it uses the cluster twice, first with hosts away, and excuses fewer waits. 600 such seeds pass. 530011740 passes on 32b8a07, so the fence of the liar was only read.
- **The promise check.** The old one was wrong after any step of the clock. The new one is exact for a step forward, and no rule is loosened. After a step back of 12 s, what was created in the
  12 s before it is dated 12 s late. That can give a false alarm or hide a leftover process. No test covers steps.
- **The audit's operator.** The old one avoided a bug, and the new one is stricter. `scripts/audit --restores` passes on seed 919744769.
- **`CreateCluster` in the trail.** `test_bandwidth.py` and `test_roles.py` demand exactly one. `test_hostile_requests.py` compares sets, so it allows any number,
  where [changed-checks.md](changed-checks.md) says exactly once. It should count them.

## Leads

- `baton down --controllers OTHER` stops and deletes the local cluster, with its guests' data, and says nothing of the flag. This was run. Its help does say "on this machine".
- The wait for hosts holds back the honest operator's `baton revoke` too, and frees it at the same moment as the thief's calls.
- Read only: a waiting pause that may not pass a long one holds back all those behind it. Pauses of just under a second are never passed.
- Not run: another source so far away that its bytes arrive after the hold of 400 ms.
