# A real guest's destination claims before it runs

A source that has given a real guest up may resume it only if the destination never ran it, since the disks would otherwise be ahead of the memory.
[At first](qemu-process.md) the destination said so in its refusal. So the fact died with that host, and one fault cost a healthy guest its memory.
It was also lost when an agent restarted before the store had heard.

| Option | Why not |
| --- | --- |
| Keep `baton-qemu`, or a note in its run folder, until the store has the fact | It covers an agent's restart, but not a host that is fenced or comes back empty |
| The source remembers whether it sent the grant | A grant that was sent need not have arrived |
| The destination writes to the store before it runs | An armed attempt could no longer switch over without controllers, and a restore can lose the write |
| The destination claims before it says `prepared`, where the watchdog covers the time | The claim would then say only that it may have run, which is what we knew before |
| **The destination claims alone between the grant and `cont`** | Chosen |

Only the last was built. It adds no kind of file: the destination wrote that claim anyway, a moment later. Both ends need the number after the
shared claim, and the storage gives it to one. So the source needs no proof that the destination has ended, and even a false fence cannot make both run.
`Accept.claims_first` puts the destination's promise in the shared claim; without it the refusal still has to say `never_granted`.

## Between the claim and `cont`

The claim does not end the problem, but moves it behind the grant. Something must be written before the guest runs, and the host can always die
just after that. It then counts as the death of the guest's own host. Three things keep any smaller fault from costing the memory:

- The end file says `never_ran` if the agent never said `run`, or `baton-qemu` says that it never obeyed. The process is kept until that is written.
- The agent pings QEMU after the claim. It learns of an exit only once every process has gone, which can take longer than the claim, and would
  otherwise say `run` to a process that had died before the grant.
- A destination whose storage fails for 5 s refuses without it, and the source takes the claim. It does not if the link is down, since the source may be dead.

`tests/spin/real_guest.pml` checks that the guest never runs on both sides, and that memory is lost in no other case.

A later look for a fix found none. Take two runs in which the destination dies: just before the guest's first frame or write leaves it, and just after.
The source, the storage and the store can hold the same in both, since a frame leaves no trace on them. Resuming is right in the first, and takes back what a
client has seen in the second. Writing a second mark, or comparing the disks, only moves that moment. `GivenUpGuest.ResumesIfItsDestinationDied…` is expected to fail.

A second look tried to break that argument, and could not. The source has one decision to make from what it sees, and `DEATH_MEANS_NEVER_RAN` in the model is the other one: it runs the guest twice.
Sending the destination's first frames and writes through the source would let the source know. But the guest must one day do without its source, and a death just after that is the same again.
Any such scheme shifts the moment from which the destination's death costs the memory by about one write to the storage, and a death a moment later costs it anyway.

Nor would it help to resume without a claim while the storage is away. QEMU has let go of the disks by then, and
[must read them again](bugs/guest-runs-on-a-disk-that-failed-to-activate.md) before a guest with a qcow2 disk can run on either host.

## What it costs

One idle emulated guest of 128 MiB, with a qcow2 disk and a NIC, moved 20 times in each run on a local cluster whose storage is ext4. The versions
alternated. The machine's 32 cores had a load of 105 to 160, so these show the size of the cost and no more.

| Pause, in ms | Medians of three runs | Longest of each |
| --- | --- | --- |
| Before | 21.7, 27.6, 27.0 | 43, 263, 100 |
| After | 32.2, 34.7, 32.5 | 59, 83, 112 |

That is 5 to 11 ms here. A network filesystem will take longer, and was not measured. No watchdog covers the claim, so the destination times a write of the
same size before each turn. The source keeps that much of the budget, and does not pause while it would not fit. So on very slow storage a guest
needs a longer budget than it did. Storage that fails in the handover now keeps a real guest paused, where it used to run with its disks stuck.
Simulated VMs confirm nothing before their claim, and keep the old order.

## What went wrong at first

An independent test of this change found both before it was released.

- The source timed its own shared claim, and used that only as it gave up. That was the wrong host's mount, counted an outage as slowness, and paused
  a guest eight times in vain (`slow-storage-keeps-a-guest-from-moving`).
- The destination claimed first whatever its source was. An older source takes any such claim to mean that the guest has run, and dropped a copy that it
  used to keep. The offer now says whether the source understands (`old-source-drops-a-guest-that-a-new-destination-never-ran`).
