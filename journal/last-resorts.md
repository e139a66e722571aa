# A way off the host for a VM that cannot move live

**The problem.** A drain gave up on a VM that did not converge, and its host could then never be maintained. The main figure hid that, since a VM that
is left behind is in neither the time nor the floor. Every host of `stuck-vms.toml` has such a VM, so no host was emptied.

## Where the decision lives

| Option | Verdict |
| --- | --- |
| The failed migration changes its method and goes on | Turned down. Promise 3 says that it is aborted with a reason, and every checker and client would have had to learn of a migration that fails and then completes |
| A second migration, with a `method` | Chosen. The drain already works out where a VM stands from its migrations, so it does that once more for the last resort's. Nothing new is stored for a planner to lose, and cancelling, limits, placement, making room and events come with it |
| A queued migration that waits out a restart's notice | Turned down. It would either hold a place under `--parallel` for a day, or leave the queue beyond that limit. The notice is worked out from the failed migration instead |

## The long pause

It is a live migration whose budget, and whose allowed loss, are the owner's limit. So agents of 0.3.0 carry it out, and the watchdog, the gate and the handover are the usual ones.

**A longer budget alone does not move the VM that Baton exists for.** Devices that regrow in turn never let the gate open, so the source never pauses, however long it may. A stopped
device cannot regrow, so `Attempt.long_pause` lets the source pause first and wait for the answers in the pause. The gate's second check, which is the one that promise 1 rests on, is unchanged.
A legacy destination is asked only then, which also moves a VM that ended as `legacy_regrowth`. If batches pile up, the first round never lands, so the pause does not wait for it.

**Wrong guess: that the rounds would stop by themselves once the pause fitted.** They go on while they might shrink it, and a guest is not known to outwrite its link until it has had all of it.
The live migration had just shown that. Now a long pause sends another round only if the last shrank what is left by a quarter.

| `stuck-vms.toml`, one run each on a shared machine | A long pause's migration sent | and took | The pause | The drain | Hosts emptied |
| --- | --- | --- | --- | --- | --- |
| The usual rounds (seed 1) | 3.4 copies | 12.5 to 15.5 s | 1.7 s at most | 32.2 s | All |
| Only rounds that shrink (seed 2) | 1.8 copies | 6.1 s at most | 1.6 s at most | 19.4 s | All |

Of those 19.4 s, 14 to 15 go on the live migration's verdict, which by design waits for half the deadline.

**After a fault.** The allowance covers one pause, so an attempt that has paused the guest ends its migration. The drain tries once more and no further, since the tries allowed
for a lost peer could have cost the guest twenty long pauses.

## The restart

It reuses `vm restart` for a simulated VM and `vm stop` for a real guest, both of which agents of 0.3.0 obey. The same inquiry as for `vm restart` comes first.

- **The host's own write hands the VM over.** Had the planner done that, as for a stopped guest, the VM would stay down through a change of planners, or its old host would start it again after 2 s.
- **A power button cannot be unpressed.** If the drain simply forgot an ignored shutdown, a guest that obeyed late would count as having switched itself off, and stay off. So
  `shutdown_epoch` outlasts the migration, a fence and an adoption. The price is that one later power-off of the guest's own is undone. Killing the guest at the deadline was never an option.
- **A controller of 0.3.0** would record such a guest as stopped, so the policy is refused while one runs.
- **A restore** could bring back a permission that the owner had withdrawn. An adopted VM keeps only what the backup and its host's last view both allow.

## Time limits

The verdict on a livelock comes at half the deadline, so a time limit shortens the live migration's deadline, and makes that its last try. Starting the last resort at a fixed time before
the limit was the other option. It would have cancelled live migrations from outside, with no reason to report. The live migration keeps at least half the time, since an estimate that is
too cautious would otherwise restart VMs that could have moved.

## What the tests found

- The simulator (`--last-resorts`, seeds 7 and 79): an owner who asked for notice while the inquiry was under way got none. The notice is now checked in the write that orders the shutdown.
- `stuck-vms.toml` with the planner killed: the inquiry found too few voters for a moment, and failed the migration, though a controller's fault excuses only delay. It now waits.
- A real guest that was moved live before it had obeyed its shutdown stayed off, since the claim raised the epoch and so dropped `shutdown_epoch`. It now follows every change of owner.
- A dry run stopped at the first reason against a live migration, so slow devices hid that a long pause's one copy would miss the deadline or the time limit.
- A long pause of 14 s was begun 1.4 s before its deadline. The rule for live migrations, that the devices have time to stop, risks only milliseconds. A long pause must fit
  what is left, and so must a wait for answers within it.
- A pause of 14 s with a limit of 25 s never began on a link of 80 Mbit/s. **Wrong guess: that so slow a link's reservation was never measured.** It was. But a round that
  only shortens a fitting pause asked for one, each such hold counts as unused, and the rests between them grew to 4 s. The pause then waited out a rest, during which the
  estimate of QEMU's stream grew until it called for another round. Such rounds now go without a reservation, and only if they leave time for the pause.
  In the simulator, the first rule alone took a long pause's migration from 33.1 s to 30.7 s, which is its time on the link.
- **Open:** with a process of 0.3.0 that pause now begins, and then overruns. One that was predicted at 4.9 s took 8.6 s. The likely cause is that QEMU finishes its pass
  and then sends all that the guest has rewritten since it began, while `DirtyEstimate` cannot measure a rate of writing above the link's. No fix was tried. Counting
  the stream twice would refuse pauses that fit, for guests that only just outwrite their link.
- A shutdown that ended just after a controller's start was recorded as a start on the old host, since no VM changes hands until the voters have attended. The guest was then
  shut down again. The write now waits for them, unless too few are up. Handing over at once was the other option, but the VM would stay down for as long as they were away.
- A VM that was handed to a host that had just died stayed down until a fence. A host that has taken no epoch has started nothing, so the planner takes the VM back.
  A store that lost that write would show the same record, so this holds only within the timeline in which the migration began.

## A device that regrows many times faster than it loads

In the simulator, with a load of 600 ms and a longest pause of 10 s, a device that regrows every 200 ms moves. One that regrows every 100, 50 or 20 ms ends as `stalled`, and is never paused.

The source sends each batch as it comes, and the destination must load them all in order. So the wait in the pause grows by a load for each regrowth, and once it no longer fits it never will.
At 200 ms the pause began only after ten regrowths, or 2 s, and took 4.8 s.

A trace at 100 ms shows why it comes too late. All else is ready after 0.2 s, but a long pause needs an estimate of the wait, and the first load is timed only at 1.2 s, as one load of twice its true length.
The wait is then put at 14 s, where about 7 are true. At 1.8 s the estimate is right, but the wait has grown to 10 s, and only 8 fit. Why the first timing spans two loads was not found.

No fix was built. A long pause could start from the load time that the failed live attempt has measured, and so pause at 0.2 s. Or the source could leave a batch unread while another loads, since a newer one replaces it.
