# Review of rollouts

An independent check of [rollouts](../../docs/rollouts.md), by reading and on real clusters on one busy machine.

## From the runbook

40 hosts in 4 racks held 200 VMs in 240 slots, with `--max-hosts 2 --max-per-rack 1 --reserve 5%` and leases of 15 s. The command was
killed at the 20th host, and then run twice at once, while each of three controllers was killed in turn. The maintenance took a lock on
its host, and asked for its VMs and whether it was safe to reboot. Another client counted cordons a few times a second.

| Run | Hosts done | Most cordoned; in a rack | A VM, or two workers, on a host | Answers other than safe | Moves a VM | Cordons left |
| --- | --- | --- | --- | --- | --- | --- |
| Before the fixes | 40 | 2; 1 | 0 | 0 | 1.05 | 0 |
| After | 40 | 2; 1 | 0 | 1 | 1.05 | 0 |
| After, asking three times as often | 40 | 2; 1 | 0 | 0 | 1.05 | 0 |

That one answer's reason was not kept, and the third run, which was to catch it, had none. It came just after a controller's restart,
and the host listed no VM and was safe at the next look. Probably that controller had yet to hear the agent, but this was not shown.

On six hosts, these held too: a host that crashes under a lease goes to nobody until it is back; the old lease is then refused; a fence,
a pause and a cancellation leave a worker's host cordoned; and a worker outlasts the only controller's death.

## Fixed

| Fault | Fix |
| --- | --- |
| `host uncordon --owner rollout:NAME`, or `undrain`, opened a host to VMs while a worker held it | The lift is refused until the host is reported. It compares the step, so it cannot pass a take |
| A host reported done whose agent never returned freed its place. The rollout went on, and finished with status 0 | While it is unreachable it counts toward both windows, and the rollout does not finish |
| Every start with a reserve printed "It waits for room", even on an empty fleet | That is said only if the reserve stops the pending hosts, of which 250 are tried |

Each has a test in `tests/cli/test_rollouts.py` that failed before; the race of a lift with a take has none. To refuse the report of an
unreachable host would have missed a host that is found unreachable just after it.

## What remains

All but the last are from reading. Two more, a command that breaks agents and a race with a halt, [have been fixed](../rollouts.md#when-a-host-is-back).

- Nobody can end a lease without its token. One that was lost holds its host for its full time: an hour by default for `rollout next`.
- `--exec` waits in silence, and with no limit, if the window is full of unreachable hosts. `rollout show` says why.
- A failed host keeps its rollout's cordon even once a later rollout calls it done. An incomplete rollout stays so after its repairs.
- Not tried: partitions, faults or a restore of the store, devices, and guests' writes. The reserve was not watched throughout.

## A second trial from the runbook

On 95ba386a, by a model that had read only the runbook, the README and `--help` when it wrote the trial. 40 hosts in 8 racks had 4 slots and 8 devices each.
They held 110 small VMs, a group of 6 spread over racks, and 6 VMs that each need all of a host's devices. The runbook's two commands were run as written, with
the default lease. The second got SIGKILL as the 20th host's maintenance began, and was repeated.

All 40 hosts were done and the repeat exited with 0. The maintenance ran 42 times, twice on the two hosts that were held at the kill, and never found a VM on its
host. No cordon was left.

| Found | Done |
| --- | --- |
| The repeat printed that it waits for leases to end, and then nothing for nearly two minutes of a rollout that needs one. It did not say for how long | It now says when the first lease ends. The wait stays, since a killed command may have left work running on another machine |
| Over 25 hosts ended with all 4 slots full, and the hosts that were done late had one or two small VMs | [Hosts that have their share rank lower](../rollouts.md#ending-evenly) |

## A third trial, with fencing

By a model that wrote none of these entries of the runbook, though it had read the code, and changed some. The commands were run as written.

On e621c608, 40 hosts held 133 VMs in 160 slots, and the command was killed at the 20th host. The repeat said when the leases would end, and exited with 0. The maintenance ran 42 times, never on a host with a VM, and no cordon was left.

A little earlier, on eight hosts with simulated BMCs and outlets, "Setting up power fencing", "A fence is held back" and "Losing a rack" did what they say. The passwords were in a folder of the
local cluster's, so the commands that set up `/etc/baton/fence` were not run. A stopped real guest was started on a host whose agent was dead, and another host rebooted slowly. Neither was cut, and a frozen one was.
