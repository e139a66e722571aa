# Review of the fixes to voters, joiners, revocations and hidden locks

A tester who did not write 6ee4552 read it, and tried to break it on real processes.

## The changed tests

These verdicts come from reading the tests and the code.

- `accepted_loss_test.cc`: the old test asked for more than is promised, since P2 excepts a majority of old disks. The new one is as
  strict about the rule that it names: without the replaced terms, its old disk and the one that lags would outvote the store. But
  it is not the same case, and two old disks now do undo an accepted loss. The journal says that those disks cannot be told from the
  bug's. That is too strong: the script's abandoned disk last served alone, and the old test's served among three. It holds
  only if the operator also gave the abandoned store two new machines.
- `member_rules_test.cc`: the old test let an uncompared copy win a tie, which is the bug. The new one is stricter, and keeps the
  old checks with a longer log.
- `restore_test.cc`: three tests removed a voter without a fence while most were off, which is the unsafe removal. All their other
  checks remain, and a new test demands the refusal. As strict.
- `test_hosts_are_retired_and_renamed.py`: wrong in the same way. It now demands the refusal too. Stricter.
- `retired-hosts-are-awaited.py`: wrong in the same way. Its verdict is unchanged. It no longer checks that a removal which does not ask for
  a fence succeeds, but the assertion that only hosts that are up are listed does. Its two hosts are now fenced, so retirement without
  a fence down to one host is left to `RetirementTest.TheLastHostTakesOver…`.
- `quorum.pml`: it drops the case that the code has dropped, and no assertion changed. The model never showed this bug, so it is no
  evidence for the fix. It still lets both of a pair go, which is more than the code allows, and so is safe.
- `rig/store_members.py`, `rig/bad_erasure.py`: needed, since a frozen joiner no longer answers to the clients' name. Only the
  status uses the members' name. The reads that give the verdict still use the clients'. As strict.

## Found

- `revocation-beside-a-long-pause-stops-the-store`: the fix for a revocation beside a pause covers only about 40 s. After 20 s the member
  restarts its etcd with no quorum, and 20 s later it gives up its identity. The two sound members then wait for the third. It showed in two
  runs of two, and not when the revocation came after the same pause. No data is lost.
- `repeated-put-passes-for-damage`: the cost that the journal notes for the stricter check of repeats is real, and can hit all members
  at once. A put that is repeated just before a power cut keeps a sound store down. It showed in two runs of two, and not with another key. It takes
  a store that had no write since every member's snapshot, and was not shown with a controller's writes.

## The recorder

- Seed 495001, with 45 s of faults: all 19 checks held.
- Seed 495000 was cut short by the tester's time limit. No check fails on what it recorded, but it had not settled for 55 s. It seems that a host had first
  joined under each of two stores, and so had two lock ids. After a rollback its agent was refused, since "its --run-dir holds the VMs of another
  host". The runbook has that case and asks for a fence, which the recorder's operator did not give. That rule is older than this change.

## Read, not run

- No fault was seen in the removal of voters, the joiner's closed door, the store of one or the check of `/proc/locks`.
- If two joiners of three are both uncompared when the only serving member dies, neither will now serve.
- An uncompared copy with the longest log still founds the store. docs/store.md says so, but no test is marked as expected to fail for it.
