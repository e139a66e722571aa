# The promises, with journals on the storage

By a model that wrote none of Baton's code. Every node was a process on one shared machine of 32 cores. The load is the one-minute average at a run's start and end.

## What broke

| Finding | How it was found | Outcome |
| --- | --- | --- |
| An operator copies the storage and gives the agents the new folder. A running VM confirms writes to the old one, and a crash loses them | By reading, and then `moved-storage-loses-later-writes` | Fixed in c46ab7b0. Writes between the copy and the new agent's claim are still only in the VM's memory and the old folder, until it moves |
| On a new, empty storage, a VM that never moved gets claim 1 again. Its clients wait for ever, and after a crash it starts blank | The same, with `replaced-storage-strands-an-unmoved-vm`. A changed test had hidden it, by putting the journal back | Fixed there too, and the test is as it was |
| A fenced host's deleted VM can be given, for its erasure, to a host whose mount has failed. It stays `deleting` there, and says why | By trying it | Left. No data is at stake |
| The runbook said twice that writes wait for an agent or the store | By reading | Corrected |

These trials found nothing:

- 285 random moves, kills, reboots, fences and deletions, in three clusters that were being upgraded from dec5fe2 host by host.
- A controller that lists 70,000 records in 13 slices, while a member of the store is frozen. It had every one.
- 14,000 writes, which fill two parts of a journal, and then a fence and a restart of everything.
- A rollout whose VMs cannot move. It halted after four hosts of seven, stayed so through a controller's restart, and finished once it was resumed.

The beat's notice was only read.

## The runs

`check-promises` now also takes the guests' storage from one host or all, and kills or stops the processes that call it.

| Run | Commit | Seed | Load | Result |
| --- | --- | --- | --- | --- |
| `check-promises` | 0f3cb337 | 5110001, 5110006 | 318 to 159, 117 to 85 | Held |
| The same, `--without restore rollback` | 0f3cb337 | 5110002 | 139 to 181 | Held |
| The audit; `--contested`; `--restores` | 0f3cb337 | 5110003 to 5110005 | 100 to 173 | Held |
| `faults.toml` | 0f3cb337 | 5110007 | 78 to 75 | Held |
| `bad-night.toml` | 26e7681c | 5110008 | 115 to 99 | Held |
| `check-promises` | 26e7681c | 5110009 | 109 to 111 | **Failed** `everything_settles` |
| The same, with the step below | 26e7681c | 5110009, 5110011, 5110012 | 30 to 94 | Held |
| The audit's `--tenants`, `--capped` and `--lopsided` | 26e7681c | 5110010, 5110013, 5110014 | 18 to 174 | Held |
| `check-promises` | be5ac8d8 | 5120001, 5120004 | 205 to 144, 78 to 108 | Held |
| The audit | be5ac8d8 | 5120002 | 144 to 78 | Held |
| The audit's `--peak 2000` | be5ac8d8 | 5120005, 5120007 | 7 to 32 | Held |
| The same | be5ac8d8 | 5120006 | 20 to 26 | **Failed** `haste_is_given_back` |

The first failure was the tool's. After a restore, two VMs waited for the claim of a run that the store had lost, on a host that was off. Their notes gave the right fence,
but the tool's operator lacked that step of the runbook. It has it now. A seed does not fix how the actors interleave, so we also took the same steps by script, and the VM came back with its write.

The second is open. A destination's process had real-time priority at two looks, 2.0 and 1.35 s before its VM's pause, and the rule allows 1 s. The pause took 54 ms, and every other rule held.
Each offer of a turn renews that priority for half a second, so the source probably let some turns pass. The record has no offers, so that is not shown. The rule is unchanged.

As a control, the tool ran once on the programs of 0ce8a3db. They broke P101 and P102, as they should.

## The tests that changed

Each old test or rule that went, went with its mechanism. These needed a closer look:

| Change | Judgement |
| --- | --- |
| `destination-cuts-its-source-off`, which was not changed | It had come to show nothing, since its only verdict was a guest's wait. It now counts the host's lost streams |
| `runners` in two scripts about lost pages | As strict. They read back every record that the store confirmed, and the guest's write is no longer in it |
| `rules.py` | Stricter about writes. After a restore, it no longer compares the epochs of VMs that are unknown, missing or being deleted. No run under load goes round earlier journals any more |
| `ClaimChecker` | It is lenient only after rollbacks of a kind that was not drawn before. Two copies that run are still caught |
| `store_mistake_trial.cc`, c3c2bb28, and the three tests that expect `RELOCATED` | As strict, or stricter |
| Two mutants that may be caught in one more way | Sound, since the same seeds pass without the mutant |
| 1aa435b4 | **Weaker**, by the time for which a real guest's disk hung in its pause. The manual says so |

P80 is no longer kept in full: a guest confirms no write while its storage is away. That is the price of this design.

## The zone's clocks

[A correction of the clocks](../a-whole-zone.md#the-runner) turned a failed run into a pass, so we looked at its record without that. Each of the 51,638 arrivals has the digest of a stop.
Between any two machines, an overlap in one direction is matched by a gap in the other. Round any cycle of machines, the shortest handovers add up to no less than -4.6 ms, which drift explains.
So the overlaps, of up to 104 ms, were the clocks'. The offsets were measured after the run, and scaled.
