# Model checking the gate, the handover and lost records

**The problem.** The exhaustive check that came with the first design covered one attempt and whole-host crashes. As built, the protocol
also has retries, agents that restart under live VM processes, run numbers and fencing. And hosts never read the store:
they act on whatever version of a record a controller last sent them, which may be very old.

**What is checked** (`tests/spin`, run by pytest in about 100 s and 2.4 GiB):

| Model | Bounds | States | Result |
| --- | --- | --- | --- |
| `handover.pml` | 2 attempts, 1 fault | 575,234 | safe, settles, no cycles |
| | 2 attempts, 2 faults | 12,183,543 | safe, settles |
| | 1 attempt, 3 faults | 3,669,666 | safe, settles |
| `gate.pml`, reusable | 2 devices, 3 regrowths, 1 failed attempt | 192,094 | safe, hands over, no cycles |
| from a legacy source | the same | 35,327 | the same |
| to a legacy destination | the same | 42,891 | the same |

A fault is the death of an agent, of a VM process, or of a whole host, which may be for good. Fences, timeouts, refusals
and lost, late or repeated frames and store writes are free: they do not count against the bound.

Each of the four forbidden shortcuts gives two running copies within one attempt and fewer than 100,000 states. Eight
mistakes at the gate each give a switchover ahead of the load; one of them is simply pairing two legacy hosts.

**Choices.**

- *Two models, not one.* The gate decides when stop-copy begins and the handover takes it from there; they share no
  variable. One model would multiply 12 million states by 200,000 and say nothing more.
- *Frames and writes are flags that stay set*, not queues. One bit stands for any loss, delay, repetition and
  reordering, and for outliving the sender.
- *The record's whole history is in the state.* A restarted agent may be shown any old version, so a single lagging
  copy would not do. It is also what makes "an attempt survives its destination's restart" fail here: the store's check
  of the run number stops a late refusal, but not a new run that is shown the record from before a refusal that landed.
- *Progress without fairness.* A step is enabled only if it changes something, so the state graph has no cycles (checked
  on the smaller bounds) and progress is an assertion about the states where nothing is left to do. When faults stop, the
  hosts are also cut off from each other for good, so the store alone must settle everything.

**Found.** No flaw in `record.cc`.

**Not covered.** A third host; time (the pause budget); the journal's contents, beyond "only the recorded epoch, or the
granted destination, runs". The models are written by hand from the code, and nothing ties them to it. The simulator runs
the code itself.

## Lost records

**The problem.** The rule for a store that has lost records was to be replaced, and the old one had no model. A first
search of the new rule left out journals, signatures, lying hosts and views that are acted on late. `generations.pml`
has them all, and was written before the code. Its header says what it assumes and what it leaves out.

**What is checked.** Unless a row says otherwise, there are three listed hosts and one each of: backup, swap of the
store's disk (announced or not), attempt, crash, fence and confirmed write. Every search is exhaustive and finds no error.

| Bounds | States | In the tests |
| --- | --- | --- |
| One of each | 1,175,816 | yes |
| The third host is a newcomer | 1,542,009 | yes |
| 2 attempts, no write | 7,232,177 | yes |
| The disks are swapped back; no fence | 2,033,060 | yes |
| 2 backups and 2 swaps; no crash or fence | 1,116,821 | yes |
| A liar, and `baton vm adopt` on a current record | 5,240,363 | yes |
| A liar; swapped back; no crash or fence | 1,248,002 | yes |
| Progress with a host away; a newcomer; no write | 1,850,455 | yes, with no cycles |
| Progress; a controller restarts; no attempt or write | 200,119 | yes, with no cycles |
| 2 crashes and 2 fences; no write | 4,305,188 | no |
| 2 backups, 2 swaps and 2 attempts; a newcomer; no crash, fence or write | 9,408,696 | no |

Three larger searches were stopped at about 10 million states with no error: 2 attempts with a write; a swap back with a
fence; and 2 backups with a crash and a fence.

**Found.** The rule as first written had three holes and two loose phrases. Each is now a switch that must fail.

- *The generation cannot be the stamp* (`STAMP_IS_GENERATION`). `baton vm adopt` can replace a record's copy within one
  generation. The displaced copies then still match the record, and epochs from two histories are compared again: one
  of them becomes the owner's copy after a reassignment. So the record takes a new random stamp at every write that
  makes it current. The new journal's key must be new as well (`JOURNAL_KEY_IS_GENERATION`).
- *An operator's word can be in a backup* (`WORD_OUTLIVES_TIMELINE`). Once it is restored, it adopts a copy that has
  given up while another runs. The first repair voided the word in a new generation, and the search broke that with an
  unannounced rollback. It is void in any other timeline.
- *Attempt numbers repeat after a restore, and agents no longer restart* (`WRITE_OMITS_STAMP`). A late refusal of the
  lost attempt 1 closed the new attempt 1 after its grant. Every write by a host names the stamp.
- *A host must end its attempts at any new generation*, even if the store holds its position
  (`FORGET_ONLY_IF_POSITION_LOST`).
- *"It runs nowhere" is too weak a word* (`WORD_COVERS_ONLY_RUNNING_COPIES`). A host that is away may hold a grant or a
  reply to RECOVER, and act on it later. The operator must know that no such host can still start the VM. When the
  record is current, that goes for attached hosts too.

**What the other switches break.**

| Switch | What goes wrong |
| --- | --- |
| `NO_MAJORITY`, `RESUME_WITHOUT_MAJORITY` | The old record starts or resumes the VM before any witness has called |
| `HALF_IS_ENOUGH`, `NEWCOMERS_VOTE`, `ATTENDANCE_OUTLIVES_TIMELINE` | The same, through a majority with no witness in it |
| `POSITION_ONLY_IN_MEMORY` | The same, once a witness has rebooted |
| `WAIT_FOR_ALL` | After a controller's restart, an empty host that is away keeps the VM down |
| `BELIEVE_UNSIGNED` | The liar begins a generation though nothing was lost |
| `BELIEVE_EARLIER_GENERATIONS`, `LIST_OMITS_LOST_GENERATION` | It begins any number of them with one position |
| `NO_RENOUNCING`, `ADOPT_GIVEN_UP` | An adopted source resumes while its destination runs |
| `DESTINATION_KEEPS_COPY`, `START_OUTLIVES_GENERATION` | An attached host that listed nothing starts a second copy |
| `OLD_RECORD_RECOVERS` | The old owner starts a second copy |
| `OLD_RECORD_TAKES_APPENDS` | A write confirmed between the listing and the adoption is not in the new journal |
| `ADOPT_WITHOUT_JOURNAL` | The adopted copy crashes, and comes back without its confirmed writes |
| `OVERWRITE_OLD_JOURNAL` | An adoption erases a confirmed write |
| `ATTEMPT_NUMBERS_GO_BACK` | An adopted copy waits for ever for the end of an attempt that the record never had |
| `EPOCHS_ACROSS_GENERATIONS`, `ADOPTED_OMITS_HOST`, `ANY_HOST_MAY_WRITE` | The liar has the real copy ended |

**What the rule gives up** is shown by switches too. The VM runs twice if fewer than half of the voters witness an
unannounced rollback (`FEW_WITNESSES`), or if they are fenced first (`WITNESSES_FENCED_FIRST`). And a liar that has
claimed a record can have an honest host run its fake beside the real copy (`COUNT_FAKES`), by migrating it or by being
fenced. The real copy is then listed, and confirms nothing until an operator adopts it.

**More than is needed.** Half of the voters are enough witnesses, since a strict majority must attend, so that is all
the model assumes. With true fences, adoption needs no test of the copy's epoch, and the model has none.

**Not covered.** A fourth host; progress beside a liar, which can hold a record until an operator steps in; and a liar
that was given the VM, which it is trusted with.

## Claims

**The problem.** Claims must hold whatever the records say. A first sketch checked only safety, with claims that landed at once and
proofs that came from nowhere. `claims.pml` follows the code: lists of runs, end files, fences that are copied to the storage, and
claims that land after their agent has died.

The records are left out. Any host may be told at any time to start, send or resume the VM, which covers every restore and rollback
at no cost in states. Only the newest claim is kept, since only its successor can be created, so the number of claims has no bound.

**What is checked.** Unless a row says otherwise: two hosts, two more copies, two faults and one rollback. Fences, refusals and lost
grants are free. Every search is exhaustive, takes under 20 s, and finds no error.

| Bounds | States | Checks |
| --- | --- | --- |
| As above | 197,489 | One copy runs; no outdated copy resumes; the VM ends up running, claimed alone; no cycles |
| Three faults | 1,400,659 | The same, but for cycles |
| Three hosts | 1,478,362 | The same |
| Three more copies | 756,888 | The same |
| A cache may give the previous list of runs | 260,896 | The same |
| Agents twice get another run directory; no rollback | 262,128 | The same |
| The same, with a rollback that repeats epochs | 632,677 | One copy runs |

**Found,** in the rule as first built. Each is now a switch that must fail.

- *A run must list itself more than once* (`LISTS_ONCE`). An agent's claim is on its way when the agent dies. The next agent adopts the
  VM, sees it die, and writes the end of the token that the newest claim has. Then the late claim lands, with another token, and every
  other host is refused for good. Likewise a run that stayed listed for a hidden process stayed so after that had ended. The search found both.
- *Likeness does not identify a process* (`LIKENESS_IS_ENOUGH`). After a rollback, two processes of one host can have the same epoch.
- *An adopted process may hold no lock of the run that adopted it* (`ADOPTED_LACKS_NEW_LOCK`). These two came from reading the code
  for the model, which then showed a double run for each.

**Claim files stay.** If old numbers were deleted, a slow host could create one again and take that for a win. That is `CREATES_TWICE`,
which runs a VM twice. The same goes for a deleted VM's folder. A rule that looks again after each win would put safety on fresh reads;
we did not try one.

**Not covered.** Peers that write no claims; a renamed host; stale reads of a VM's newest claim, beyond losing the race for the next;
and whether right records ever lead to a refusal, which the simulator checks. With repeated epochs, an agent can take an old paused
copy, which an operator hid and brought back, for a newer one that has ended. No two copies run then, but it may resume with old state.
