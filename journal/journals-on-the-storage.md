# Journals on the storage

## The problem

A simulated guest's writes went through its agent and a controller into etcd. No guest could write while the store was away, and a restore lost
the writes of any guest that had died since the backup. A real guest has neither problem. With [claims](claims.md), the guests' storage can fence a journal by itself.

The claims also keep a VM from running twice after the store has gone back. Yet every pause, and every start on a new host, still waited for a majority of voters,
so half a fleet could stop the other half.

## The design

[design.md](../docs/design.md#when-the-only-copy-dies) has the rule. One class without I/O, `simulation/journal/journal.h`, keeps it for `baton-vm`, the simulator and
hollow hosts. The service does two things, and would do them for any backend: it tells a process the number of each claim, and it puts the bytes that an arriving
process gives it into the claim that takes the VM over. These choices were reasoned, not measured:

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Who makes the calls | The VM's process, through a thread and a `baton-disk` that end after 5 idle seconds | A thread alone: a hung mount would keep the process from ending. A layer in the agent: no further process, and old VMs would not have to move, but writes would need an agent that has a run, and so a controller |
| Where the arrival goes | Into the destination's claim. That adds no call, sync or process to a migration, and no claim can exist without its arrival | A first journal file: a `baton-disk`, a folder, four syncs and a round trip before each report |
| The format | An append-only file of checksummed entries. A short last entry was never confirmed; any other flaw is damage, and the VM does not start | Two slots written in turn: a torn slot looks like a damaged one. A rename for each write: three syncs |
| Compaction | Parts 1, 2, 3, each emptied once the next is confirmed | Two names in turn: a failed call may land late, on a file that is in use again. Deleting parts: finding the last would need a listing, which mounts cache |
| A journal for each claim | Only after a gap in the process's claims. A source goes on in the same file | Always: one more creation for each attempt |
| Inputs that nobody waits for | Not written until somebody does | After 5 s, as before: each regrowing VM would start a `baton-disk` |
| A stale copy that is claimed again | It finds the newer state, exits, and the VM recovers | Setting a journal aside for an operator to choose |
| Hollow VMs | Each call takes 2 ms, and nothing is kept | A shared storage, for the reason in [claims](claims.md). So a hollow VM recovers from its boot |

A read now costs a look at the storage. Before, it cost nothing, and a falsely fenced copy answered reads from stale state.

### Upgrading, and old backups

A process of an earlier version appends to the store until it first moves. So does a peer of another make. The relay therefore stays, for them alone.
A new process is given the store's journal as it starts. It takes that only if the storage has nothing, or if the claims show that an older host has had the VM
since and the store's is longer. A record says when its journal has moved, and an older agent's start of that VM fails, so that another host is tried.

| Tried first | Why it was dropped |
| --- | --- |
| Two versions, of which the second has no relay | It deleted 350 lines, but users would upgrade twice, through a commit that had to be tagged |
| One version with no relay | Old guests confirm no write from the controllers' upgrade until they move |
| The longer of the two journals wins | An old backup's journal, from a history that a restore had abandoned, replaced later writes |

### Deletion

The owner's host erases a VM's journals and cuts the arrivals out of its claims, before the record goes (`storage/eraser.h`). It erases nothing while the newest
claim's process may live. It leaves an empty file, so that a backup from before the deletion cannot start the VM blank. If the owner is fenced, another host does it.

### A claim outranks a record

A record with a later epoch ends a copy only after a fresh read shows that the newest claim leaves it out. Otherwise the copy is unrecorded. In `generations.pml`,
with nothing waiting for voters, and an operator who may recover a VM that runs:

| Model | Result |
| --- | --- |
| Without claims | A VM runs twice |
| With claims, and an agent that loses its position while its VM lives | The newest copy is ended |
| With that rule too | Holds (1.1 million states). So it does with a liar (1.3 million), and the VM comes to serve (2.0 million) |

## What was deleted, and what was kept

| Deleted | Where it was |
| --- | --- |
| A pause's wait for a majority to sync its arming | `holds_pause`, `RecordView.pause_held` |
| A start's wait for a majority to sync a new name or a move | `is_witnessed`, `awaits_voters` |
| The collecting of those syncs, and its special case for two hosts | `vms_to_witness`, `witness_without_partner`, `Sessions::on_quorum` |
| A dry run's and a drain's notion of a lost quorum | `Quorum::is_lost` |
| After a restore, the wait of `vm recover` and of adopted VMs for every host's report | `may_have_rival_copy`, `fresh_run` |
| Setting a journal aside, when the adopted process is a new one | |

That is about 300 lines of `src/`, and about 580 were added. `simulation/` is about 670 lines longer. **So the code is not shorter.**

| Kept | Why |
| --- | --- |
| The relay, the store's journals and `--earlier-journal` | Earlier processes, and peers of another make. About 350 lines can go with those |
| Generations and signed positions | They notice a rollback. An old record must not start its VM by itself |
| The voters' attendance once a controller has begun a new timeline, with their handovers and syncs | It guards new names, deletions, revocations and starts of VMs that were down. The model has only the last of these |
| The wait for a rival copy that a host has listed | Only an operator can choose between them |

So half of the hosts carry on without the rest, unless a controller also starts again meanwhile.

## What we got wrong

- A VM that had arrived, and was written to before it heard of its claim, began a journal under claim 0, which no search reads. The model has that guard, and the
  code lacked it. No system test showed it. The simulator lost a write in 12 of its first 138 seeds.
- A hollow source never sees its destination's claim. So at first the new rule upheld every copy that it had given up.
- A guest trusted a new agent's claim without seeing it. So with another `--storage-dir` it confirmed writes to the old one, and on an emptied storage it hung.
- About 60 tests took a guest's write as proof that the store served, or as the record to be damaged. Most still passed, and showed nothing.

## What was run

| What | Result |
| --- | --- |
| `journal.pml` | Holds, in 3.0 million states. Each of six weakenings loses a write |
| `test_upgrade.py`, from the programs of dec5fe2 | Guests confirm writes at every step, and none restarts or loses one |
| `scripts/check-promises` on GlusterFS, with six mounts that cache nothing | All 19 rules held, in one run |
| The simulator, 9,000 seeds that lose records | Every promise held, but for seed 41,750: a lying host could power a simulated guest off for good. That is mended. At 0.22 CPU seconds each, 100,000 have yet to be run |

`drain-2000` at a round trip of 2 ms, on 32 cores, before and after in turn, with three seeds. It is no slower. The runs in which the machine waited longest for its cores were the worst.

| | Before | After |
| --- | --- | --- |
| Drain over floor | 1.42, 1.31, 1.16 | 1.22, 1.14, 1.16 |
| Seconds that the machine waited for its cores | 270, 148, 17 | 63, 2, 49 |
| CPU seconds a GiB | 31.0, 29.5, 26.4 | 26.0, 23.8, 25.5 |
| p99 pause, ms | 44, 36, 29 | 30, 32, 32 |

## Tests that were changed

A name with hyphens is a script in `tests/reproductions`.

**A guest's write no longer shows that the store serves, or that an agent is attached.** `managed_write` needs both as well, and the rig's `serves` and
`Stores.confirmed_write` now need the agent or use it. These call it directly:

- `accepted-loss-of-a-log-lasts-one-start`, `accepted-loss-of-a-log-takes-no-write`, `agent-cannot-end-on-a-frozen-disk`, `agent-hangs-on-its-disk-as-it-attaches`,
  `agent-waits-for-a-hung-disk`, `dead-name-server-keeps-a-restarted-agent-out`, `foreign-value-stops-the-store`, `history-is-never-compacted-again`,
  `lifted-revocation-lives-on-in-a-joiner`, `member-that-boots-in-1970-keeps-the-store-down`, `one-slow-member-keeps-the-store-down`, `read-only-founder-keeps-the-store-down`,
  `restarted-agent-never-attaches-over-a-slow-path`, `local-user-keeps-the-agent-out`, `renewed-member-is-taken-for-revoked`, `unread-log-freezes-the-agent`.
- In `tests/incidents`: `test_two_agents_one_name.py`, `test_certificates_that_end.py`, `test_a_hosts_disk_fails.py`, `test_store_comes_up_empty.py`,
  `test_a_host_joined_after_the_backup.py`, `test_hosts_are_retired_and_renamed.py`, `test_a_host_lies_about_the_store.py`, `test_a_host_that_was_taken_over.py`,
  `test_vm_channel_closes.py`. Also `test_runbook.py`, `test_upkeep.py` and `test_stock_etcd.py`.

**Nor is it a record in the store.** These now damage, lose or read back a change that the API confirmed:

- `bad-flag-hides-a-confirmed-write`, `bad-padding-cuts-the-founders-log`, `lost-disk-write-spreads-to-every-member`, `lost-newest-page-is-copied-by-a-joiner`,
  `short-copy-founds-the-store`, `store-of-one-cuts-its-log`, `store-of-one-forgets-a-renamed-key`, `zeroed-sector-passes-for-an-old-value`, `one-damaged-disk-spoils-all-three`,
  `last-disk-of-three-founds-the-store`, `slow-backup-overwrites-a-finished-one`, `shared-etcd-hides-a-rollback`, `right-disk-replays-old-fences`,
  `cut-off-controller-answers-from-lost-records`, `revoked-leader-keeps-a-member-out`, `restore-strands-hosts-on-a-controller`, `full-store-is-called-healthy`,
  `failed-sync-is-never-repeated`, `full-disk-has-no-room-for-the-locks`, `source-cuts-its-destination-off`, and the users of `rig/wiped_checksum.py`.
- `test_store_with_the_wrong_disks.py`, and the users of `assert_store_works_and_remembers`.

**The promise changed.**

| Tests | Now |
| --- | --- |
| `test_one_mount_fails.py`, one of `test_storage_dir.py`, `gluster/hung_server.py`, `recovery_test.cc` | On a storage that has failed the guest runs, and its write waits |
| `test_right_disks_come_back.py`, `test_store_restored_from_backup.py`, `test_a_host_joined_after_the_backup.py` | No write is lost, and no journal is set aside. `vm recover` does not wait for other hosts |
| `tools/promise_check`, `test_promise_check.py`, the simulator's `JournalChecker` | A restore excuses no lost write. An adoption is seen by its etag |
| `late-delete-ends-a-recovered-vm` | Its VM is missing through a power cut, since a deleted one does not start |
| The users of the rig's `unclaim` | It forges a claim. Deleting the folder would delete the journal |
| `earlier-journal-twice` | It makes the journal that is set aside itself |
| `FolderStorageTest` | A group that may write the folder may write the files, for the eraser's sake |
| `restore_test.cc`: `ANewVmStartsOnlyOnce…`, `AFencedHostsVmStartsOnlyOnce…`, `FencesTakeNoVoteAway…`, `AVoterIsAWitnessOnly…`, `AVmThatWaitsForAVoter…`, `AnAdoptedVmLeavesItsFencedHost…`, two `AnAdoptedVmWaitsForEveryReport…`, `AHostThatIsAttachedBut…`, `AFenceFromTheBackup…`; `StatusTest.ADryRunKnows…`; `Rollback.AVmIsNotEvenPaused…` | Each asserted a wait that is deleted. Most are renamed, and assert that there is none |
| The simulator's `ClaimChecker` | "Only its claim keeps" is no finding after a rollback that too few voters can show. Those are now drawn. An absent host excuses less |

**Removed.** With the witnessing: `InAPairTheSync…`, `ItsSourceMayPauseOnlyOnce…` and `AVmThatItsHostCannotStart…`. With a new process's appends: four of
`simulated_vm/journal_test.cc`, whose promises `tests/journal` guards. With journals that are set aside: `journal_checker_test.cc` and two mutants, each of which has a successor.

**Only their fixtures changed:** `model_test.cc`, `hung_device_test.cc`, the hypervisors' contract, and the released process of `test_backends.py`. Hosts that tests
imitate say that they are of 0.3. The simulator's operator deletes a VM again whose deletion the store has lost.
Two mutants are now caught under another name: `a_stale_copy_resumes` by the stricter journal checker first, and `the_lineage_is_ignored` by progress, since the claims keep it safe.

## Known limits

- A deleted VM's writes stay if it was `MISSING`, if no host had room for it, or if it was ended as an unrecorded copy.
- The last part that each source wrote, of up to 256 KiB, stays until the VM is deleted.
- A deletion waits for as long as the mount of the host that erases is broken.
- A running VM keeps the `--storage-dir` that it started with.
