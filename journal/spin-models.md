# Model checking the gate and the handover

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
