# Review: cordons, dry runs, stopped guests, restored cells, and the shorter manual

A tester who wrote none of it tried these fixes on the programs of bce6080e, in small clusters on a busy machine. Each case ran once unless a count is given.
No case lost data or ran a VM twice.

## What broke

Each has a test that is expected to fail. Only the first has had a fix, for one of its two ways.

- **[A restored cell hands out a host for which it has no place](../bugs/restored-cell-hands-out-a-host-with-no-place.md)**, in 6 of 6 runs of each of two ways.
  With 02532f57 the way with a silent cell held in 2 of 2. The cost is that after a limit is lowered, a sound cell may hand out nothing while another is silent.
- **A VM lands on a cordoned host if a controller is frozen.** With each of three frozen in turn, it did in 3 of 6 runs, and paused 1 to 2 s after the cordon was confirmed. Of two controllers, freezing the one that served both hosts did it in 3 of 3 runs, and freezing the other in none of 3.
  Hosts need no controller to hand a VM over, and these could not have heard. The host is not called safe to reboot meanwhile. A fix would have a cordon wait until the hosts of each arriving VM have heard of it,
  or have every pause wait for a controller.
- **A dry run passes a guest that cannot move**, just after its agent and the controller have both restarted: 3 of 6 runs, and 0 of 12 with one restart or none. The next dry run was right.
  By reading, the agent was suspected of answering before it had adopted the VM, but a fix of that changed nothing. The cause was in the controller: the first heartbeat that said how the process had started replaced all that
  was known of the VM, and so erased what the inspection had just found. It now keeps that, and the test passes.

Also, a cordon 2.5 s into a deadline of 6 s, while a device was at its first load of 4 s, led to a second attempt, which failed as `deadline` and not as `no_capacity`. The load's length was not yet known.

## What held

| Of | Cases |
| --- | --- |
| A zone of three cells, with one restored while the cell that had its place was down | A rollout and a drain, each with that cell returning and never returning. The first cell restored. A part that had finished, with a host retried, in both cases and after the whole rollout. A backup from before the limit was lowered. Each kept its limit, and had a way on |
| Two restored cells | The giver and the receiver of a place |
| A cordon in precopy | With no fault; the planner killed; the source frozen; the store killed just afterwards |
| `vm recover` of a guest that was stopped while its host was away | The host returned, was fenced, or had lost only its agent. In the first two cases, a guest that was then started boots |
| A SCSI cache that is off, and a failed sync | Dry runs and drains agree, with and without `--when-stuck restart`. A rollout restarts such a guest through a controller's death, and its write is there |

Not tried: the 30 minutes after an ignored shutdown, dry runs with over 128 hosts, an attempt that begins just before its deadline, and QEMU 10.0.13 or 11.1.

## The manual

Every line that was cut since 170ac63c was read against the list of promises. One promise had become weaker: that a fence from before a restore does not let a drain exit with 0. One sentence had become false: that all
of a zone's workers take one host at a time while it is over its limit. Those were put right, and about a dozen warnings and limits were restored. No upgrade step or stored format was lost.
