# Are the changed tests as strict as before?

A model that wrote none of these changes judged them, mostly by reading the diffs and the history. A row says where something was run.

## Changes since 0.2.0 (0ce8a3db)

| Change | Verdict |
| --- | --- |
| `Starvation.ABusyGuestMovesBeside…` is now expected to fail, and a new test allows 4 refusals in 1,200 | **Rejected: looser, and the old test was right.** Its seeds 1 to 60 pass on 0ce8a3db. On d515f9a8, seed 54 is refused, and no other of the first 1,200. Both were run. [The bug](../bugs/lost-pause-strands-a-busy-guest.md) is older and is reported to be rarer now, but a test that passed now fails |
| `events-cannot-be-read-from-the-beginning` copies its events into the store | The verdict is the same, but the trigger is not. The reason is sound: through the API it took nearly all the 300 s that a script may. A fix must also pass the script as it was in 179be9aa |
| The other 38 reproductions of 179be9aa, against their originals | The same triggers and verdicts. `failed-migration-takes-settings-in-its-cleanup` now waits for a claim before its fault, which its bug needs |
| `test_real_guests.py` | Stricter. A source must now keep the guest's memory where it used to reboot, and the test of a destination that ran has it confirm a write. Two tests are no longer skipped |
| `DrivenHost::await_exit` kills a process that says it never ran | Looser for `baton-qemu` only, with a sound reason: it now ends QEMU and stays to tell the next agent. The tests still demand that the guest never ran |
| `CopyChecker` lets an owner end a copy that it was ordered to restart | Sound. The old rule forbade `vm restart`, and confirmed inputs are still checked at the next run. It uses the product's `is_to_restart`, so it cannot catch a stale order |
| The rollouts' trial mends a lost quorum after the rollout too | The old trial was wrong: Baton then waits for an operator. `trial.cc` does the same |
| The workload checker excuses a reboot only if the destination had the grant | Stricter. It was enough that the source had given up |
| Two mutants | They follow moved code, and must be caught as before |
| `stolen-core-…`, `whole-store-and-host-restart-slowly` | Stricter. Their faults are harsher, their limits are the same, and they must now show their bugs. The second can no longer pass by a faster check alone |
| `agent-waits-for-a-hung-disk` waits for the killed agent to end | Sound. It fails if the agent cannot end, and the disk still hangs when the next one starts |
| The test of an idle VM's journal writes no checkpoints | The old test was wrong: a checkpoint is an input, so the VM was not always idle |
| `Starvation.AVmIsNotHeldUpByManyShort…`; the upgrade tests; the reproductions' runner | Stricter. The first must now pass, upgrades start from both releases, and a script that cannot load no longer counts as showing its bug |
| `scripts/test` runs fewer clusters at once, and no build beside them | No test or limit is dropped. The tests meet less load by accident |
| `new-cap-outlasts-the-default-deadline` is marked `race` | Looser: it passes either way. It missed its bug in 1 of 3 runs under load, and still needs a surer trigger |
| `SwitchedOffGuest.BootsAgainOnlyIfItWasStartedSince`, which is new, had an input changed | Narrower. It follows the change that [takes back a waiting start](../bugs/recover-takes-back-a-start-that-the-backup-has.md) |
| The other rigs, and the other files that only gained cases | As strict |

## Changes from 0.1.0 (dec5fe2) to 0.2.0

| Change | Verdict |
| --- | --- |
| `ContentionTest.TenantsThatCutTheirDemandHold…` was deleted while its bug was open | No sound reason, and its successor is looser. **Restored, as expected to fail:** the host needs 6.75 s, where 6 are allowed. It now reports a queue at each review, as the scheduler does |
| The tenants' share of 0.45 was left to the benchmarks | No sound reason: it was excused because it failed. **Restored.** Tenants kept 0.51 to 0.70 in 13 runs of each of its two tests, all on a busy machine |
| `dry-run-counts-…` and `slow-answers-refuse-…` got successors that allow a refusal | Looser, with [a sound reason](../saying-no.md): two histories look the same, and refusing loses nothing |
| `controller-pauses-as-it-sends-a-new-host-back` was deleted | Sound, but its fault is no longer tested. It chose the controller by a variable that is gone. Three other scripts delay a new host with silent controllers, and look for the same double run |
| Three `*-forgets-a-refused-agent` scripts lost an assertion | Sound. Claims replaced that refusal, and each now demands a refused claim and a running real copy |
| Eight scripts delete a VM's claims | As strict. They need two copies to begin with, which claims prevent |
| Five `ForgottenAlarmTest`s became one; `refused-put-displaces-…` test only etcd | Sound. The code that they tested is gone, and the remaining test has the hardest case |
| `OtherTenantsHistoryIsNotCompacted` catches only compaction within 2.5 s | Looser, and not restored: clients no longer compact, so the option that shortened their history is gone |
| Unexplained errors no longer set the runner's exit status | The tests still fail on them, which they did not in 0.1.0 |
| The runner's cores, queues and hedged reads; six controllers in `fleet.toml` | Easier, with sound reasons. Figures from before and after cannot be compared |
| Hollow links' queue went from 150 to 48 ms | Sound. A real host keeps 6 ms |
| Moves that make room are excused | Sound: no call asks for them. The audit checks their cause. The simulator still does not |
| The rack's cap is expected to fail beside twelve hosts | No looser than 0.1.0, which had no such test. Eight hosts must pass, and [the bug is open](../bugs/racks-cap-holds-up-an-easy-vm.md) |
| Tests that ran only if a variable was set | They now run by default. Those of earlier releases still skip in CI on fewer than four cores, and all reproductions without root |
