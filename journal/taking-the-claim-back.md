# A real guest's source takes the claim back

## The problem

A real guest runs on whichever side takes the claim after the shared one ([claiming-before-running](claiming-before-running.md)). That left two faults of a dying destination.

- If it dies **before** its claim, the guest stayed paused until that host returned or was fenced: 49 and 60 s in the lab.
- If it dies **between** its claim and the run, the guest loses its memory. QEMU opens the disks in that time, and can take long over it.

A review proposed a cure for each: let the source take the claim after a timeout, and let the destination open the disks before it claims. They might work against each other, so both went into `tests/spin/take_back.pml` first.

## What the model showed

| Design | Result |
| --- | --- |
| The source waits for the destination, as before | `stuck` |
| It resumes on a timeout, with no claim | `ran_twice` |
| **It takes the claim at any time, and resumes if it wins** | Clean. Chosen |
| The same, but a destination that has lost keeps waiting | `stuck`. One of 7f6ed569 does that if its link is down |
| The destination opens the disks first | `held_up`: the source has the claim, and waits for a dead host's locks, which on NFS is 90 s. And `wrote_twice`: a slow destination gets locks that have lapsed, and opens the disks under a guest that has resumed |
| The same, if no loss of memory is allowed | `lost_memory`, as without it |

So opening the disks first was not built. It shortens the window and does not close it, and it turns the commoner death, before the claim, from a pause of 6 s into one of a whole lease.
Opening is a write, too: QEMU rewrites a guest's UEFI variables as it takes over. The loss of memory between the claim and the run stays, with its expected failure.

## What was built

The source takes the claim 6 s after it has seen its question in the record. It then closes the attempt, which it otherwise may not do once it has asked, and resumes as after a refusal.

- **6 s** is just after the 5 s at which a live destination with failing storage refuses by itself, and gives a better reason. Any value is safe.
- **It needs a controller.** The source resumes only on the record's word, so without one it would shut out a destination that could still run the guest, and gain nothing.
- **The destination must have promised to yield**, in its `Accept`, which the shared claim keeps. With an older one the source waits as before.
- An older controller ignores the close. The guest then waits for the destination's refusal, as before.

## What it costs

A destination that was only frozen for over 6 s no longer completes the move as it wakes: the attempt is tried again. And if the source's host dies after it has taken the claim, that destination's copy is of no use.
Simulated VMs run before they claim, so they still wait.
