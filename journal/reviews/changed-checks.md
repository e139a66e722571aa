# Review of the checks that were changed

A reader who wrote none of them took every test, checker and workload that lost lines between 0e7fac4 and d220afb. The checkers and the
simulator's trials were read again. Other tests were left to the review that had judged them, if there was one. Verdicts come from reading, unless they name a run.

## Two were weaker, and are mended

Neither hid a bug that these runs could show. The two mends have had no second reader.

- **`store_mistake_trial.cc`.** It used to create a VM, kill one and move it while hosts were still away. Once a creation had to wait for
  every host's report, it first brought back all that had not reported. So it no longer showed that Baton carries on without them. It now does
  those three things twice: before the hosts return, with the operator's word that the name is new, and afterwards without it. A build that ignores
  that word passed 300 seeds before, and now fails 33 of them. The sound build passes 4,000, and the eight mutants that use these seeds are still caught.
  A first draft failed seven seeds of 1,500, since it left its own drain's cordon in place. It now lifts that.
- **The audit's operator, with `--restores`.** Since 1c4e76c, before this round, it repeated a creation only once every host was up and none had the VM. That
  kept it clear of [a name that is given twice](../bugs/name-is-given-twice-after-a-restore.md), and it stayed after that was fixed. It repeats freely again. Seeds 73203
  and 73313 pass.

## The others

- `rules/migrations.py`: stricter. A cordon no longer excuses `incompatible`, and a late message no longer excuses a switchover after the deadline.
  A migration that only a watch has shown is now judged, where the rule used to crash.
- `rules/api.py`: stricter. No try of an accepted key may be refused, a refusal settles its key, and progress may not fall on any controller.
- `rules/copies.py`: the old rule was wrong to count the runner's own holds as Baton's pause. The new one takes off only recorded holds of the two agents, after the
  give-up. It is a little wider than it need be: a hold of the destination counts even if the grant was late for another reason just then.
- `record.py`: a destroyed host is a fault until its fence is written. The runner notes the heal before it asks for the fence, so the old end was too early.
- `tools/workload/checker`, `drain_forecast_test.cc` and `views_test.cc` lost only the checks of the least time left. That figure was withdrawn, and not mended.
- `journal_checker.cc`: the old one owed an input to a journal that had been set aside. The new one demands that this journal holds it. As strict.
- `migration_checker.cc`: it no longer crashes on a deleted VM, and gives that VM no excuse. Its bounds are unchanged.
- `drain_checker.cc`: a deleted VM with no owner has come to no host. Its other exception is as [an earlier review](allowances-and-quiet.md) found it.
- `voters.cc`: the old one worked the voters out by a rule that Baton no longer has. The new one reads Baton's record, so it cannot notice badly chosen voters.
  No check of safety reads it, but it does decide which rollbacks go unannounced.
- `runbook.cc`, `client.h` and `operator.cc`: stricter. The operator's words are repeated and delayed, and every refusal is held to its outcome.
- The later changes to `store_mistake_trial.cc`. 9852167 narrows an excuse. d8227a9 waits for cordons to lift, since the calls that lift them may now be
  delayed. It also fences a liar that has not reported before the creation, and the mend above adds a creation before that step.
- The tests of the audit trail now expect the cluster's creation in it, exactly once. `vm recover --all` exits with 1 when it did part of its work, and its test follows.
- `restore-brings-a-revoked-certificate-back` now waits for a host that knows of the revocation. The time before that is an open bug with a script of its own.
- `pause_budget_test.cc` runs a test that was disabled. `replay_test.cc` demands more. `rig/bad_erasure.py` spoils the same bytes, after the same writes.

No limit was loosened and no seed replaced in these. The simulator's workload did change, and with it every seed's course: calls are delayed,
disks are swapped sooner, clones and lost disks are drawn in more states, and one fleet in fifty is all legacy. Each adds cases.

## Checks that had been bent around a bug

| What was hidden | Now |
| --- | --- |
| A refused repeat takes effect | Strict, in the simulator and the audit |
| A name is given twice after a restore | Strict, with the mend above |
| A clone takes a fenced host's name, or that of an unknown boot | Strict: both are drawn |
| An operator's word is repeated | Strict. Only the removal of a spare host is still tried once |
| A false `incompatible`; progress that falls; a switchover after the deadline | Strict |
| A deleted VM keeps its slot; a late Hello; a new cap; a cordon near the deadline; a thawed destination's priority | No checker had been bent. Each has an entry in `journal/bugs` |
| The least time left | The figure and its checks are gone |
| A drain waits for ever for room on an absent host | **Still excused.** `trial.cc` lifts its cordons after 400 s. The wait was kept on purpose, and only its alert and its reason were mended |
| A VM that is given to a host that lists a copy of it stays down | **Still excused.** The simulator's operator adopts the copy. [It was left](../suspicions.md), since to start it elsewhere could run it twice |

The last two are in the documents. Neither is among the README's known issues, or has a test that is expected to fail.

## The simulator's changes from 32b8a07 to 14ffe45

Another reader who wrote none of them counted how often each new branch is taken, in 113,363 migrations from seed 642000001. No limit, timing or seed was changed.

- **`trial.cc`, a quorum that is lost late.** As strict. Unless the quorum is lost, the VMs have the same 5 s, from the same moment. If it is, they have them from the mend, as they always had
  after the first look. Whether it is lost is asked of the hosts. But the voters are Baton's choice, so a bad choice would be mended and not reported; that was so before. It was never taken.
- **`absences.cc`, the next voters.** As strict for the present voters. It brings one more host back only while a new timeline waits and half of the next voters or more are away. That happened
  once, against 28 times for the present ones, so it costs little of the workload.
- **`migration_checker.cc`, an undone pause.** Narrower than the excuse that it replaced, and than the one for `deadline`, which any earlier fault gives to the same missed deadline.
  It needs a fault of the controllers or the store within the deadline's last 2 s. It still does not ask that the last attempt ended during that fault, and no test pins it. It was taken 11 times,
  never for an easy VM, so it changed no verdict.
- **The same file, a lost quorum.** As strict: the bound starts again when the quorum is mended. It was never taken.

`Region.AHurriedWriteAllocatesLittleMoreThanItsPage` and `SourceTest.AsksForQuietOnAPathThatHasLostAPause` each fail with their fix taken out, and no other test of their suites does.
Neither covers its fix's other end: that a stopping machine makes hurried writes, and that the scheduler marks a path on which a pause was lost.

## Four tests, with their fixes taken out

Each fails without its fix, and passes with it. No other test of its suite failed.

| Test | What was taken out | How it failed |
| --- | --- | --- |
| `MemberRules.DisksThatAnAcceptedLossNeverSawOutvoteIt` | Terms are replaced only if a disk may lag | The abandoned disk founds the store |
| `MemberRules.ATermThatWasOnlyAnnounced…` | `used_term`, which became the highest term | The same |
| `RetirementTest.MostVotersThatAreOffTogether…` | `needs_fence_to_remove`, as it was before 6ee4552 | Both voters are removed with no fence |
| `OldAgentsTest.OneThatCanSync…` | Knowing such an agent by its count of processes | The new VM is started with no witness that has synced |
